//! A byte rate over the last whole second or the current one, whichever is higher.

use std::time::Duration;

#[derive(Default)]
pub(super) struct ByteRate {
    second: u64,
    current_bytes: usize,
    previous_bytes: usize,
}

impl ByteRate {
    pub fn count_bytes(&mut self, now: Duration, byte_count: usize) {
        if now.as_secs() != self.second {
            let is_next_second = now.as_secs() == self.second + 1;
            self.previous_bytes = if is_next_second {
                self.current_bytes
            } else {
                0
            };
            (self.second, self.current_bytes) = (now.as_secs(), 0);
        }
        self.current_bytes += byte_count;
    }

    pub fn get_bytes_per_second(&self, now: Duration) -> usize {
        match now.as_secs() - self.second {
            0 => self.current_bytes.max(self.previous_bytes),
            1 => self.current_bytes,
            _ => 0,
        }
    }
}
