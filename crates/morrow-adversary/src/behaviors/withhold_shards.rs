//! `withhold-shards`: the members report every batch, so that work stays divided under heavy load, and
//! forward no shard of an honest lane.

use morrow_types::{Message, ValidatorSet};

use super::Attack;
use crate::member::Member;

pub(super) struct WithholdShards;

impl Attack for WithholdShards {
    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match message {
            Message::Fragment(fragment) if !member.is_colluder(fragment.batch.lane) => {
                member.count_action("withheld-shard");
            }
            _ => member.send(to, message),
        }
    }
}
