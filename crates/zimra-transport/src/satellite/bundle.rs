//! [`Bundles`]: joins what a turn has for the workers of one peer into one frame for each priority.
//!
//! Each part of such a frame is the index of its worker, its length as a varint, and its bytes.
//! During a backup, the first part of each frame is that backup's number.

use bytes::Bytes;
use zimra_protocol::codec::{self, DecodeError};
use zimra_protocol::limits::MAX_FRAME_BYTES;
use zimra_protocol::{Priority, WorkerAddress};

use super::fragment::{MAX_DATA_BYTES, PeerFrame};

/// The worker and the length. Its encoding is shorter than its size in memory.
type PartHeader = (u8, u32);

/// No worker has this index, which marks the part that is a backup's number.
pub(super) const BACKUP_WORKER: u8 = u8::MAX - 1;
const BACKUP_PART_BYTES: usize = measure_part(size_of::<u64>());

/// Returns an upper bound on the size of a part with `length_bytes` of content.
const fn measure_part(length_bytes: usize) -> usize {
    size_of::<PartHeader>() + length_bytes
}

/// Returns the size of the largest frame, which has a single part for a worker.
pub(super) const fn get_max_frame_bytes() -> usize {
    BACKUP_PART_BYTES + measure_part(MAX_FRAME_BYTES)
}

#[derive(Default)]
pub(super) struct Bundles {
    parts: Vec<(WorkerAddress, Priority, Bytes)>,
    pub(super) backup_number: Option<u64>,
}

impl Bundles {
    pub(super) fn push_part(&mut self, to: WorkerAddress, priority: Priority, content: Bytes) {
        self.parts.push((to, priority, content));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub(super) fn release_memory(&mut self) {
        self.parts.shrink_to_fit();
    }

    /// Passes all parts to `send_frame`, most urgent first. A frame of several parts is one fragment.
    pub(super) fn drain_frames(&mut self, mut send_frame: impl FnMut(PeerFrame)) {
        self.parts.sort_by_key(|(to, priority, _)| (*priority, to.satellite));
        let mut parts = &self.parts[..];
        while let [(first_address, priority, first_content), others @ ..] = parts {
            let (peer, priority) = (first_address.satellite, *priority);
            let (mut size_bytes, mut part_count) = (measure_part(first_content.len()), 1);
            size_bytes += self.backup_number.map_or(0, |_| BACKUP_PART_BYTES);
            for (to, other_priority, content) in others {
                let joined_bytes = size_bytes + measure_part(content.len());
                if (to.satellite, *other_priority) != (peer, priority)
                    || joined_bytes > MAX_DATA_BYTES
                {
                    break;
                }
                (size_bytes, part_count) = (joined_bytes, part_count + 1);
            }
            let mut payload = Vec::with_capacity(size_bytes);
            let mut append_part = |worker, content: &[u8]| {
                let header: PartHeader = (worker, content.len() as u32);
                codec::encode_into(&header, &mut payload);
                payload.extend_from_slice(content);
            };
            if let Some(number) = self.backup_number {
                append_part(BACKUP_WORKER, &number.to_le_bytes());
            }
            parts[..part_count].iter().for_each(|(to, _, content)| append_part(to.worker, content));
            send_frame(PeerFrame { peer, priority, transit: None, payload: payload.into() });
            parts = &parts[part_count..];
        }
        self.parts.clear();
    }
}

/// Passes the worker and the content of each part of `payload` to `handle_part`.
pub(super) fn split_frame(
    payload: &Bytes,
    mut handle_part: impl FnMut(u8, Bytes),
) -> Result<(), DecodeError> {
    let mut remainder = &payload[..];
    while !remainder.is_empty() {
        let (worker, length_bytes): PartHeader = codec::decode_next(&mut remainder)?;
        let content = remainder.split_off(..length_bytes as usize).ok_or_else(|| {
            DecodeError(format!("a part of {length_bytes} bytes exceeds its frame"))
        })?;
        handle_part(worker, payload.slice_ref(content));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use zimra_protocol::SatelliteId;

    use super::*;

    #[test]
    fn small_parts_of_one_peer_and_priority_share_a_frame_in_their_order() {
        use Priority::{Bulk, Control};
        let mut bundles = Bundles::default();
        for (satellite, worker, priority, length_bytes) in [
            (1, 0, Bulk, 5),
            (1, 3, Control, 10),
            (2, 0, Control, 20),
            (1, 1, Control, 0),
            (1, 2, Control, MAX_FRAME_BYTES),
            (1, 3, Control, 30),
        ] {
            let to = WorkerAddress { satellite: SatelliteId(satellite), worker };
            bundles.push_part(to, priority, vec![0; length_bytes].into());
        }
        let mut frames = Vec::new();
        bundles.drain_frames(|frame| {
            assert!(frame.payload.len() <= get_max_frame_bytes());
            let mut parts = Vec::new();
            split_frame(&frame.payload, |worker, it| parts.push((worker, it.len()))).unwrap();
            frames.push((frame.peer.0, frame.priority, parts));
        });
        let expected_frames = [
            (1, Control, vec![(3, 10), (1, 0)]),
            (1, Control, vec![(2, MAX_FRAME_BYTES)]),
            (1, Control, vec![(3, 30)]),
            (2, Control, vec![(0, 20)]),
            (1, Bulk, vec![(0, 5)]),
        ];
        assert_eq!(frames, expected_frames);
    }

    #[test]
    fn backup_number_precedes_the_parts_of_every_frame() {
        let mut bundles = Bundles { backup_number: Some(7), ..Bundles::default() };
        let to = WorkerAddress { satellite: SatelliteId(1), worker: 0 };
        for length_bytes in [1, MAX_FRAME_BYTES] {
            bundles.push_part(to, Priority::Bulk, vec![9; length_bytes].into());
        }
        let mut parts = Vec::new();
        bundles.drain_frames(|frame| {
            assert!(frame.payload.len() <= get_max_frame_bytes());
            split_frame(&frame.payload, |worker, it| parts.push((worker, it[0]))).unwrap();
        });
        assert_eq!(parts, [(BACKUP_WORKER, 7), (0, 9), (BACKUP_WORKER, 7), (0, 9)]);
    }

    #[test]
    fn truncated_part_is_an_error() {
        for payload in [&[0][..], &[0, 2, 7]] {
            assert!(split_frame(&Bytes::from_static(payload), |_, _| unreachable!()).is_err());
        }
    }
}
