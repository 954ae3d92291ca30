//! Reads of many items that are spread over cells.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use zimra_protocol::{CellId, Error};
use zimra_social::TypedRequest;

use crate::{CellCall, CellReply, Service};

impl Service {
    /// Makes one call to each cell among `items`, in parallel. Each reply has one result for each
    /// item of its call. Returns the results in the order of `items`.
    pub(crate) async fn call_cells<Item, Call, Output>(
        &self,
        items: impl IntoIterator<Item = (CellId, Item)>,
        build_call: impl Fn(Vec<Item>) -> Call,
    ) -> Result<Vec<Output>, Error>
    where
        Call: TypedRequest<CellCall, CellReply, Output = Vec<Output>>,
    {
        map_by_cell(items, |cell, items| self.call_monitored_cell(cell, build_call(items))).await
    }

    /// Like [`Self::call_cells`], with `None` for each item whose cell or archive does not answer.
    pub(crate) async fn call_reachable_cells<Item, Call, Output>(
        &self,
        items: impl IntoIterator<Item = (CellId, Item)>,
        build_call: impl Fn(Vec<Item>) -> Call,
    ) -> Result<Vec<Option<Output>>, Error>
    where
        Call: TypedRequest<CellCall, CellReply, Output = Vec<Output>>,
    {
        let read_batch = async |cell, items: Vec<Item>| {
            let (item_count, call) =
                (items.len(), self.call_monitored_cell(cell, build_call(items)));
            let mut outputs = self.skip_if_unreachable(cell, call).await?.into_iter().flatten();
            Ok((0..item_count).map(|_| outputs.next()).collect())
        };
        map_by_cell(items, &read_batch).await
    }
}

/// Runs `read_batch` on the items of each cell, in parallel, and restores the order of `items`.
async fn map_by_cell<Item, Output, Batch>(
    items: impl IntoIterator<Item = (CellId, Item)>,
    read_batch: impl Fn(CellId, Vec<Item>) -> Batch,
) -> Result<Vec<Output>, Error>
where
    Batch: Future<Output = Result<Vec<Output>, Error>>,
{
    let mut batches: BTreeMap<CellId, (Vec<usize>, Vec<Item>)> = BTreeMap::new();
    for (index, (cell, item)) in items.into_iter().enumerate() {
        batches.entry(cell).or_default().extend([(index, item)]);
    }
    let (indexes, reads): (Vec<_>, Vec<_>) = batches
        .into_iter()
        .map(|(cell, (indexes, items))| (indexes, read_batch(cell, items)))
        .unzip();
    let outputs = try_join_all(reads).await?.into_iter().flatten();
    let mut results: Vec<_> = indexes.into_iter().flatten().zip(outputs).collect();
    results.sort_unstable_by_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, output)| output).collect())
}
