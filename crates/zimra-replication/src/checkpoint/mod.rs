//! Paced production of checkpoints, for other satellites and for the local disk.

mod pacer;
mod receiver;
mod repair;
mod sender;
mod writer;

use bytes::Bytes;

pub(crate) use pacer::Pacer;
pub(crate) use receiver::receive_part;
pub(crate) use repair::Repair;
pub(crate) use sender::CheckpointSender;
pub(crate) use writer::CheckpointWriter;

/// The lazily encoded chunks of one checkpoint.
pub(crate) type Chunks = Box<dyn Iterator<Item = Bytes> + Send>;
