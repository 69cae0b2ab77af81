//! Finds the conditions under which the log alone cannot show that a reference is unpaid.

use anyhow::Result;
use morrow_crypto::Digest;
use morrow_types::TransferId;

use super::Engine;
use crate::account::Account;
use crate::rotation::LateTransfers;

/// Why the state file pays nothing until the user acts.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum BlockingCondition {
    #[error(
        "the key was used on network {0}, and the state file may lack payments that were made there. Run `morrow reconcile` for that network, from its validators or with --archive, and then for this one with --switch-network {0}"
    )]
    OtherNetwork(Digest),
    #[error(
        "the log has transfers of this key that the state file cannot account for, such as id {0}. If release 0.1.0 paid references with them, use the latest state file that it wrote. If they paid no reference that you could submit again, run `morrow reconcile --ignore-unknown-ids {0}`"
    )]
    UnknownId(TransferId),
    #[error(
        "the log has transfers of this key whose ids this token does not derive, such as id {0}. If another program or another model of token paid references with them, this token would pay those again. If they paid no reference that you could submit again, run `morrow reconcile --ignore-unknown-ids {0}`"
    )]
    UnknownTokenId(TransferId),
    #[error(
        "the key has paid after its cutover, first with id {0}, so it and its successor can pay the same reference. Stop each copy that lacks the updated key file, and each gateway of a release before 0.5.0, which ignores the cutover. Search your ledger for references that both keys have paid, and run `morrow reconcile --ignore-late-ids {0}`"
    )]
    LateId(TransferId),
}

impl BlockingCondition {
    pub fn from_unknown_id(account: &Account, id: TransferId) -> Self {
        match account.is_external() {
            true => Self::UnknownTokenId(id),
            false => Self::UnknownId(id),
        }
    }
}

impl Engine {
    /// An unused file gets its network here. Callers have read the log, so a mistaken genesis file
    /// does not count as the first use.
    pub fn find_blocking_condition(&mut self) -> Result<Option<BlockingCondition>> {
        self.adopt_network();
        self.get_blocking_condition()
    }

    pub fn get_blocking_condition(&self) -> Result<Option<BlockingCondition>> {
        if let Some(number) = (self.summary.current_network).filter(|it| *it != self.network_number)
        {
            return Ok(Some(BlockingCondition::OtherNetwork(
                self.get_network(number).id,
            )));
        }
        if let LateTransfers::Found(id) = self.summary.late_transfers {
            return Ok(Some(BlockingCondition::LateId(TransferId::from_bytes(id)?)));
        }
        let unknown_id = self.get_network(self.network_number).unknown_id;
        let unknown_id = unknown_id.filter(|_| self.summary.may_lack_random_ids);
        Ok((unknown_id.map(TransferId::from_bytes).transpose()?)
            .map(|id| BlockingCondition::from_unknown_id(&self.account, id)))
    }

    /// Makes each unknown id of a token stop its payments, except those that the user has confirmed so far.
    pub fn restore_token_guard(&mut self) {
        if self.account.is_external() && !self.summary.may_lack_random_ids {
            self.summary.may_lack_random_ids = true;
            for network in &mut self.summary.networks {
                network.unknown_id = None;
            }
        }
    }

    /// Gives an unused file the account's network.
    pub fn adopt_network(&mut self) {
        self.summary
            .current_network
            .get_or_insert(self.network_number);
    }
}
