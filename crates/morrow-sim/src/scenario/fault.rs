//! The faults that a scenario schedules.

use serde::{Deserialize, Serialize};

/// One fault, which affects `validators` for `duration_ms` from `at_ms`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// The start, in virtual milliseconds.
    pub at_ms: u64,
    /// The time until the fault ends. A stopped validator restarts then.
    pub duration_ms: u64,
    /// Validator indexes. With n validators, n + i is the second process of `twins[i]`.
    pub validators: Vec<u16>,
    /// What happens.
    #[serde(flatten)]
    pub kind: FaultKind,
}

/// What a fault does to its validators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum FaultKind {
    /// Messages between the validators and all others are lost.
    Partition {
        /// Only the messages that the validators send are lost.
        #[serde(default)]
        one_way: bool,
    },
    /// The adversary schedules what the validators send.
    Link(LinkFault),
    /// The process is killed. Its unsynced writes survive.
    Crash {},
    /// The process stops, and its unsynced writes are lost or torn.
    PowerLoss {
        /// Delays the cut until the first listed validator has made this many further writes,
        /// syncs and sends.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        after_steps: Option<u32>,
        /// Delays the cut until any listed validator has sent a message of this kind.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        after_message: Option<String>,
    },
    /// The next write or sync fails, which stops the process.
    DiskError {},
    /// The process stops, and its disk is restored from a backup.
    Rollback {
        /// How long before `at_ms` the backup was taken.
        backup_age_ms: u64,
        /// Whether the operator restarts with `--recover`.
        #[serde(default)]
        recover: bool,
    },
    /// The process stops, and its data directory is deleted.
    Wipe {},
    /// The process stops, and bits of its synced files flip.
    Corruption {
        /// The number of bits.
        bit_count: u8,
    },
    /// The process is suspended. Its inputs wait.
    Pause {},
    /// The wall clock is wrong.
    ClockSkew {
        /// Added to the wall clock.
        offset_ms: i64,
    },
    /// Syncs are slow.
    SlowDisk {
        /// Added to each sync.
        sync_ms: u64,
    },
}

/// Loss, duplication, delay and reordering of selected messages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkFault {
    /// The receivers. Empty means all.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub to: Vec<u16>,
    /// The message kinds, as the trace names them. Empty means all.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub messages: Vec<String>,
    /// The share of messages that is lost.
    pub loss_percent: u8,
    /// The share of messages that arrives twice.
    pub duplicate_percent: u8,
    /// Added to each message, until the fault ends.
    pub delay_ms: u64,
    /// The limit of a further random delay, which reorders messages.
    pub jitter_ms: u64,
}

impl Fault {
    /// Returns the time at which the fault ends.
    pub fn get_end_ms(&self) -> u64 {
        self.at_ms.saturating_add(self.duration_ms)
    }
}

impl FaultKind {
    /// Returns the value of `kind` in a scenario file.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Partition { .. } => "partition",
            Self::Link(_) => "link",
            Self::Crash {} => "crash",
            Self::PowerLoss { .. } => "power-loss",
            Self::DiskError {} => "disk-error",
            Self::Rollback { .. } => "rollback",
            Self::Wipe {} => "wipe",
            Self::Corruption { .. } => "corruption",
            Self::Pause {} => "pause",
            Self::ClockSkew { .. } => "clock-skew",
            Self::SlowDisk { .. } => "slow-disk",
        }
    }

    /// Returns whether the process is down from the start of the fault to its end.
    pub fn stops_process(&self) -> bool {
        self.loses_state() || matches!(self, Self::Crash {} | Self::PowerLoss { .. })
    }

    /// Returns whether synced data is lost, which makes the validator count toward f.
    pub fn loses_state(&self) -> bool {
        matches!(
            self,
            Self::Rollback { .. } | Self::Wipe {} | Self::Corruption { .. }
        )
    }
}
