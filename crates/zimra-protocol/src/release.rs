//! Release numbers, which gate the formats of the wire and the disk.
//!
//! Safety argument: two adjacent releases run together, and a host can return to the older one. So the
//! newer one sends and stores only what the older one reads, until [`crate::SlotTable::get_release`] names
//! it. That number only rises, and a satellite of an older release ends when it learns of it.

/// The number of this release. It rises with any change of a wire message or of a stored type.
pub const RELEASE: u32 = 7;

/// The oldest release with which this one runs together. Data of an older one is raised to it at the start.
pub const OLDEST_PEER_RELEASE: u32 = RELEASE - 1;
