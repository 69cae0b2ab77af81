//! Replaces an account's key without paying a reference under both.
//!
//! The network removes duplicates for each sender, so it cannot tell that two keys pay one reference.
//! A *cutover* divides block time between them instead. The old key signs no id that a block from the
//! cutover on can order. Its successor pays nothing until it has read the old key's transfers that far,
//! and then only references that they lack.
//!
//! A copy of the old key that never gets the updated key file reads only that key's transfers. So one of
//! them, the *announcement*, states the cutover. The *announcer*, a derived key, sends it first, and sends
//! nothing else. Validators keep the last height of each sender, so they show an announcement also once it is pruned.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::PublicKey;
use morrow_types::Height;

use crate::account::Account;
use crate::id::SlotSchedule;
use crate::{AccountName, Order, Origin, Payment, Reference, StateFile, Timestamp};

const ANNOUNCEMENT_PREFIX: &str = "morrow/v1/cutover";
/// The account that is a master key's announcer. No account of a user has a space in its name.
pub(crate) const ANNOUNCER_NAME: &str = "key cutover";

/// An earlier key of the same payer, whose references count as paid.
#[derive(Clone)]
pub struct Predecessor {
    /// It is kept current, and pays nothing.
    pub state_file: StateFile,
    /// The result of [`StateFile::schedule_cutover`].
    pub cutover: Timestamp,
}

/// The end of a key's payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Retirement {
    pub cutover: Timestamp,
    /// `None` until both key files are written.
    pub successor: Option<PublicKey>,
}

/// A transfer that has the id of an announcement.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Announcement {
    pub network_number: u32,
    pub height: Height,
    /// The end of its slot. A copy of the key signs no later id before it has read the transfer.
    pub slot_end: Timestamp,
    /// `None` if its memo states none.
    pub cutover: Option<Timestamp>,
}

/// What the log has shown of a retired key's payments from its cutover on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum LateTransfers {
    None,
    /// The id of the first one. No successor pays until the user has confirmed it.
    Found([u8; 16]),
    Confirmed,
}

impl Retirement {
    /// The cutover is the first start of a slot from `earliest` on, which leaves no time at which
    /// neither key pays. It is also after the slot of `cursor`, whose ids may be signed already.
    pub fn new(schedule: SlotSchedule, earliest: Timestamp, cursor: Timestamp) -> Self {
        let last_slot = schedule.get_slot(cursor.0.max(earliest.0.saturating_sub(1)));
        Self {
            cutover: Timestamp(schedule.get_start_ms(last_slot + 1)),
            successor: None,
        }
    }

    /// Returns the contents of the announcement, or `None` without a successor.
    pub fn create_announcement(&self, account: &Account) -> Option<Order> {
        let name = AccountName(ANNOUNCER_NAME.into());
        let reference = Reference(ANNOUNCEMENT_PREFIX.into())
            .with_account(account.is_master().then_some(&name));
        let memo = format!(
            "{ANNOUNCEMENT_PREFIX} {} {}",
            self.cutover.0, self.successor?
        );
        Some(Order {
            payment: Payment {
                receiver: account.derive_sender(&reference),
                amount: 0,
                // The code of ISO 4217 for no currency
                currency: "XXX".parse().ok()?,
                memo: memo.into(),
            },
            reference,
            origin: Origin::Program,
            is_repeat_allowed: false,
        })
    }

    /// Reads the `memo` of an announcement.
    pub fn parse_announcement(memo: &[u8]) -> Option<Self> {
        let fields = str::from_utf8(memo)
            .ok()?
            .strip_prefix(ANNOUNCEMENT_PREFIX)?;
        let (cutover_ms, successor) = fields.trim_start().split_once(' ')?;
        Some(Self {
            cutover: Timestamp(cutover_ms.parse().ok()?),
            successor: Some(successor.parse().ok()?),
        })
    }

    /// Returns whether the ids of the slot with the block time `time` expire before the cutover.
    pub fn permits_slot(&self, schedule: SlotSchedule, time: Timestamp) -> bool {
        schedule.get_start_ms(schedule.get_slot(time.0) + 1) <= self.cutover.0
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Bls;
    use morrow_types::{Genesis, Parameters};

    use super::*;

    #[test]
    fn old_key_pays_until_the_cutover_with_ids_that_expire_before_it() {
        let network = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32])
            .0
            .to_network();
        let schedule = SlotSchedule::new(&network, &PublicKey([7; 32]));
        let starts = (1000..1003).map(|slot| schedule.get_start_ms(slot));
        let times = Vec::from_iter(
            starts
                .flat_map(|start| start - 1..=start + 1)
                .map(Timestamp),
        );
        for &earliest in &times {
            for &cursor in &times {
                let retirement = Retirement::new(schedule, earliest, cursor);
                assert!(
                    retirement.cutover >= earliest && retirement.permits_slot(schedule, cursor)
                );
                for &time in &times {
                    let id = schedule.derive_id(schedule.get_slot(time.0), &[0; 10]);
                    let end = Timestamp(*network.get_id_range(id.get_created_ms()).end());
                    let is_permitted = retirement.permits_slot(schedule, time);
                    assert_eq!(
                        [time, end].map(|it| it < retirement.cutover),
                        [is_permitted; 2]
                    );
                }
            }
        }
    }
}
