//! The current epoch and the handovers that led to it, as the API and the status page show them.

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Configuration, EpochRecord, Handover, MemberId, PROTOCOL_VERSIONS};

#[derive(Clone)]
pub struct Membership {
    pub configuration: Arc<Configuration>,
    /// Ascending. Epochs that the validator has skipped are absent.
    pub handovers: Vec<Arc<Handover>>,
}

impl Membership {
    pub fn restore(genesis: &Arc<Configuration>, records: &[EpochRecord]) -> Self {
        let handovers = Vec::from_iter(
            records
                .iter()
                .filter_map(EpochRecord::get_handover)
                .cloned(),
        );
        let configuration = handovers
            .last()
            .map_or(genesis, |handover| &handover.configuration)
            .clone();
        Self {
            configuration,
            handovers,
        }
    }

    /// Returns the age up to which a block or a vote is recent.
    pub fn get_max_recent_age(&self) -> Duration {
        morrow_service::health::get_max_recent_age(self.configuration.change.parameters)
    }

    pub fn is_version_supported(&self) -> bool {
        PROTOCOL_VERSIONS.contains(&self.configuration.change.protocol_version)
    }

    /// Says why `member` follows the log without voting.
    pub fn describe_following(&self, member: MemberId) -> String {
        let change = &self.configuration.change;
        let (epoch, version) = (change.epoch, change.protocol_version);
        if member >= change.next_member_id {
            format!("member {member} has not joined by epoch {epoch}")
        } else if change.find_index(member).is_none() {
            format!("member {member} has left the network")
        } else if !self.is_version_supported() {
            format!("epoch {epoch} uses protocol version {version}, which this build lacks")
        } else {
            format!("no key file holds the share of epoch {epoch}")
        }
    }
}
