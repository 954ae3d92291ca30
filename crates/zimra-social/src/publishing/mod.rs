//! Placeholder, to be replaced by the module's owner.
#![allow(unused, missing_docs)]

use serde::{Deserialize, Serialize};
use zimra_protocol::Error;
use zimra_protocol::import::ImportBatch;

use crate::checkpoint::checkpoint_fields;
use crate::outbox::DeliveryClass;
use crate::{CellState, DenseTable, Effects, define_requests};

#[derive(Default)]
pub struct Publishing {
    rows: DenseTable<u32>,
}

checkpoint_fields!(Publishing { rows });

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Example;

define_requests! {
    Publishing: Command -> Outcome {
        Example -> u64,
    }
}

#[derive(Debug)]
pub enum Effect {}

pub(crate) fn apply_command(
    state: &mut CellState,
    command: Command,
    effects: &mut Effects,
) -> Result<Outcome, Error> {
    todo!()
}

pub(crate) fn import_batch(state: &mut CellState, batch: &ImportBatch) -> Result<(), Error> {
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    Example,
}

impl Topic {
    pub(crate) fn get_delivery_class(self) -> DeliveryClass {
        DeliveryClass::Bulk
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    Example,
}

pub(crate) fn apply_notice(state: &mut CellState, notice: Notice, effects: &mut Effects) {}
