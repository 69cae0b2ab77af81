//! Asks peers for no live data while this validator downloads blocks.
//!
//! It could not use that data in time, and would download it again in a block. Without a pause, a
//! link or a core that barely carries the live traffic has no capacity left for a catch-up.

use std::time::Duration;

use morrow_types::Message;

use crate::io::Io;
use crate::policy::flow::{PAUSE_DELAY, PAUSE_EXTENSION, PAUSE_REPEAT_PERIOD, PAUSE_TIMEOUT};

/// A smaller block does not show that the lanes work without this validator's reports.
const MIN_LARGE_BLOCK_BYTES: u64 = 32 << 10;

#[derive(Default)]
pub(crate) struct LiveDataPause {
    /// When the pause starts or is renewed. `None` while the validator needs none.
    request_at: Option<Duration>,
    is_active: bool,
    /// When the validator last depended on downloads.
    downloading_at: Duration,
    /// How long the pause outlasts that.
    extension: Duration,
    ended_at: Option<Duration>,
    large_block_at: Duration,
}

impl LiveDataPause {
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn record_block(&mut self, io: &Io, transfer_bytes: u64) {
        if transfer_bytes >= MIN_LARGE_BLOCK_BYTES {
            self.large_block_at = io.now;
        }
    }

    /// Starts, renews or ends the pause, which lasts while `is_downloading`.
    ///
    /// A validator that needs another pause soon after one has ended cannot carry the live data. It
    /// follows by downloads for a while, unless the load falls or the lanes wait for it.
    pub fn update_state(&mut self, io: &mut Io, is_downloading: bool) {
        let is_extended = self.is_active
            && io.now < self.downloading_at + self.extension
            && io.now < self.large_block_at + io.get_block_interval() * 2;
        if is_downloading {
            self.downloading_at = io.now;
        } else if !is_extended {
            self.request_at = None;
            if std::mem::take(&mut self.is_active) {
                self.ended_at = Some(io.now);
                io.broadcast(Message::PauseLiveData(false));
            }
            return;
        }
        if io.now < *(self.request_at).get_or_insert(io.now + io.get_delay(PAUSE_DELAY)) {
            return;
        }
        if !std::mem::replace(&mut self.is_active, true) {
            let period = io.get_delay(PAUSE_REPEAT_PERIOD);
            let is_repeated = (self.ended_at).is_some_and(|time| io.now < time + period);
            self.extension = io.get_delay(PAUSE_EXTENSION) * u32::from(is_repeated);
        }
        self.request_at = Some(io.now + io.get_delay(PAUSE_TIMEOUT) / 3);
        io.broadcast(Message::PauseLiveData(true));
    }
}
