//! Asks peers for no live data while this validator downloads blocks.
//!
//! It could not use that data in time, and would download it again in a block. Without a pause, a
//! link or a core that barely carries the live traffic has no capacity left for a catch-up.

use std::time::Duration;

use morrow_types::Message;

use crate::io::Io;
use crate::policy::flow::{PAUSE_DELAY, PAUSE_TIMEOUT};

#[derive(Clone, Copy, Default)]
pub(crate) enum LiveDataPause {
    #[default]
    Inactive,
    /// The validator is behind, but may still catch up beside the live traffic.
    Scheduled {
        starts_at: Duration,
    },
    Active {
        renews_at: Duration,
    },
}

impl LiveDataPause {
    pub fn is_active(self) -> bool {
        matches!(self, Self::Active { .. })
    }

    /// Starts, renews or ends the pause, which lasts while `is_downloading`.
    pub fn update_state(&mut self, io: &mut Io, is_downloading: bool) {
        *self = match *self {
            Self::Active { .. } if !is_downloading => {
                io.broadcast(Message::PauseLiveData(false));
                Self::Inactive
            }
            _ if !is_downloading => Self::Inactive,
            Self::Inactive => Self::Scheduled {
                starts_at: io.now + io.get_delay(PAUSE_DELAY),
            },
            Self::Scheduled { starts_at: due_at } | Self::Active { renews_at: due_at }
                if io.now >= due_at =>
            {
                io.broadcast(Message::PauseLiveData(true));
                Self::Active {
                    renews_at: io.now + io.get_delay(PAUSE_TIMEOUT) / 3,
                }
            }
            state => state,
        };
    }
}
