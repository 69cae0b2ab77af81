//! `stall-downloads`: the members serve blocks quickly until they are a validator's preferred
//! sources, and then leave its requests unanswered. It needs a fault that makes a validator catch up.

use std::collections::BTreeMap;

use morrow_types::{Message, ValidatorIndex};

use super::Attack;
use crate::member::Member;

/// The number of each validator's requests that a member answers.
const ANSWERED_REQUEST_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct StallDownloads {
    request_counts: BTreeMap<ValidatorIndex, u32>,
}

impl Attack for StallDownloads {
    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        if !matches!(message, Message::GetBlock { .. }) || member.is_colluder(from) {
            return true;
        }
        let request_count = self.request_counts.entry(from).or_default();
        *request_count += 1;
        if *request_count > ANSWERED_REQUEST_COUNT {
            member.count_action("unanswered-download");
        }
        *request_count <= ANSWERED_REQUEST_COUNT
    }
}
