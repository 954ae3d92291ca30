//! Records the digests of the preloaded texts for the checker. They follow from the population
//! alone, so this part of the history is the same however the cluster was preloaded.

use std::path::Path;
use std::sync::Mutex;

use anyhow::Result;
use rayon::prelude::*;
use zimra_history::{Digest, Record, StreamKey};
use zimra_protocol::{AccountKey, IdCipher};

use super::{list_blocks, list_part_cells};
use crate::history_files;
use crate::parts::Part;
use crate::population::{AccountBlock, Population};

/// Writes the posts and messages of the cells of `part` to a new history at `path`.
pub(crate) fn write_history(
    population: &Population,
    cipher: &IdCipher,
    part: Part,
    path: &Path,
) -> Result<()> {
    let history = Mutex::new(history_files::create_history(path)?);
    let cells = list_part_cells(population, part).into_iter();
    let blocks = Vec::from_iter(cells.flat_map(|cell| list_blocks(population, cell)));
    blocks.par_iter().with_max_len(1).try_for_each(|block| {
        let records = list_records(population, cipher, block);
        let mut history = history.lock().expect("no holder of the lock panics");
        records.iter().try_for_each(|record| history.write_record(record))
    })?;
    history.into_inner().expect("no holder of the lock panics").finish()?;
    Ok(())
}

fn list_records(population: &Population, cipher: &IdCipher, block: &AccountBlock) -> Vec<Record> {
    let hash_text = |(writer, text): (AccountKey, String)| {
        Digest::new(cipher.encrypt_account(writer), text.as_bytes())
    };
    let ordinary_count = population.count_ordinary_accounts(block.cell);
    let mut streams = Vec::<(_, Vec<_>)>::new();
    for account in block.list_accounts() {
        if account.index < ordinary_count {
            let posts = population.generate_posts(account).into_iter();
            let digests = posts.map(|text| hash_text((account, text)));
            streams.push((StreamKey::Posts(account), digests.collect()));
        }
        let memberships = population.list_memberships(account);
        for conversation in memberships.iter().filter(|it| it.members[0] == account) {
            let digests = population.generate_messages(conversation).map(hash_text);
            streams.push((StreamKey::Conversation(conversation.key), digests.collect()));
        }
    }
    streams.retain(|(_, digests)| !digests.is_empty());
    streams
        .into_iter()
        .map(|(stream, digests)| Record::ImportedStream { stream, digests })
        .collect()
}
