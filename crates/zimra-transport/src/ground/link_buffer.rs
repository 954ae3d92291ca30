//! [`LinkBuffer`]: the bytes of one direction of a connection, and when each leaves the link.

use smallvec::SmallVec;
use tokio::time::Instant;
use zimra_protocol::prefetch::prefetch_value;

/// Bytes arrive in order, so a delayed frame also holds back its successors, as in TCP.
#[derive(Default)]
pub(super) struct LinkBuffer {
    /// New bytes are appended here, and then announced with [`Self::schedule_arrival`].
    pub(super) bytes: Vec<u8>,
    consumed_bytes: usize,
    arrived_bytes: usize,
    /// The arrival time and length of each segment that follows the arrived bytes.
    in_flight: SmallVec<[(Instant, usize); 2]>,
}

impl LinkBuffer {
    /// Announces that `length_bytes` were appended. Without an `arrival`, they arrive at once.
    pub(super) fn schedule_arrival(&mut self, length_bytes: usize, arrival: Option<Instant>) {
        match arrival {
            Some(arrival) => self.in_flight.push((arrival, length_bytes)),
            None => self.arrived_bytes += length_bytes,
        }
    }

    pub(super) fn get_timeout(&self) -> Option<Instant> {
        self.in_flight.first().map(|(arrival, _)| *arrival)
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        let count = self.in_flight.iter().take_while(|(arrival, _)| *arrival <= now).count();
        self.arrived_bytes += self.in_flight.drain(..count).map(|it| it.1).sum::<usize>();
        if self.in_flight.is_empty() {
            self.in_flight.shrink_to_fit();
        }
        prefetch_value(self.get_arrived_bytes());
    }

    /// Counts the bytes that are not consumed, including those in flight.
    pub(super) fn count_bytes(&self) -> usize {
        self.bytes.len() - self.consumed_bytes
    }

    pub(super) fn get_arrived_bytes(&self) -> &[u8] {
        &self.bytes[self.consumed_bytes..self.arrived_bytes]
    }

    /// Removes the first `length_bytes` of the arrived bytes.
    pub(super) fn consume_bytes(&mut self, length_bytes: usize) {
        self.consumed_bytes += length_bytes;
        if self.consumed_bytes >= self.count_bytes() {
            self.bytes = self.bytes[self.consumed_bytes..].to_vec();
            self.arrived_bytes -= std::mem::take(&mut self.consumed_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn late_segment_holds_back_its_successors() {
        let origin = Instant::now();
        let get_time = |time_ms| origin + Duration::from_millis(time_ms);
        let mut buffer = LinkBuffer::default();
        for (segment, arrival_ms) in [("first", 1), ("late", 9), ("x", 2)] {
            buffer.bytes.extend(segment.as_bytes());
            buffer.schedule_arrival(segment.len(), Some(get_time(arrival_ms)));
        }
        assert_eq!(buffer.get_arrived_bytes(), b"");
        buffer.handle_timeout(get_time(8));
        assert_eq!(buffer.get_arrived_bytes(), b"first");
        buffer.consume_bytes(5);
        assert_eq!(buffer.get_timeout(), Some(get_time(9)));
        buffer.handle_timeout(get_time(9));
        assert_eq!(buffer.get_arrived_bytes(), b"latex");
    }
}
