//! The faults that a scenario schedules.

use std::ops::RangeInclusive;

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
    /// No sync that starts completes before the fault ends.
    BlockedSync {
        /// The default is both logs.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        log: Option<LogKind>,
    },
    /// What the validators send on a connection is lost, until the transport replaces it.
    SilentConnection {
        /// The receivers. Empty means all.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        to: Vec<u16>,
        /// The default is both channels.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        channel: Option<ChannelKind>,
    },
    /// The validators are wiped in the listed order, each once it and the previous one report that
    /// they are safe to stop. Those whose turn does not come before the fault ends are spared.
    RollingWipe {
        /// The time from each wipe to its restart.
        downtime_ms: u64,
        /// Wipes each validator as soon as the previous one has restarted.
        #[serde(default)]
        ignore_signal: bool,
    },
}

/// One of a validator's two logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum LogKind {
    Votes,
    Data,
}

/// One of the two connections between a pair of validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum ChannelKind {
    Control,
    Bulk,
}

impl ChannelKind {
    /// Returns how long the node takes to replace a silent connection: its reply timeout of 3 s,
    /// up to the channel's idle interval, and 0.5 s for the check and the handshake.
    pub(crate) fn get_replacement_range_ms(self) -> RangeInclusive<u64> {
        match self {
            Self::Control => 3_500..=5_000,
            Self::Bulk => 3_500..=13_500,
        }
    }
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
    /// Limits each bulk connection by TCP's slow start, with a round trip of twice `delay_ms`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_slow_start: bool,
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
            Self::BlockedSync { .. } => "blocked-sync",
            Self::SilentConnection { .. } => "silent-connection",
            Self::RollingWipe { .. } => "rolling-wipe",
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
