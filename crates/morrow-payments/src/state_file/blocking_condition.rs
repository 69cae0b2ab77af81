//! Finds the conditions under which the log alone cannot show that a reference is unpaid.

use anyhow::{Context, Result};
use morrow_crypto::Digest;
use morrow_types::TransferId;

use super::Tables;

/// Why the state file pays nothing until the user acts.
#[derive(Debug, thiserror::Error)]
pub enum BlockingCondition {
    #[error(
        "the state file has never been used, so it may be a backup of a key that has since paid on another network ({0:#}). If the key has paid on no other network, pass --adopt-state once. Otherwise use a later state file, or run `morrow reconcile --adopt-state` for its first network"
    )]
    UnknownNetwork(anyhow::Error),
    #[error(
        "the key was used on network {0}, and the state file may lack payments that were made there. Run `morrow reconcile` for that network, from its validators or with --archive, and then for this one with --switch-network"
    )]
    OtherNetwork(Digest),
    #[error(
        "the log has transfers of this key that the state file cannot account for, such as id {0}. If release 0.1.0 paid references with them, use the latest state file that it wrote. If they paid no reference that you could submit again, run `morrow reconcile --ignore-unknown-ids`"
    )]
    UnknownId(TransferId),
}

impl Tables<'_> {
    /// An unused file gets its network here. Callers have read the log, so a mistaken genesis file
    /// does not count as the first use.
    pub fn find_blocking_condition(&mut self) -> Result<Option<BlockingCondition>> {
        if self.summary.current_network.is_none() {
            match self.select_network(false) {
                Ok(network_id) => self.set_current_network(network_id)?,
                Err(cause) => return Ok(Some(BlockingCondition::UnknownNetwork(cause))),
            }
        }
        if let Some(number) = (self.summary.current_network).filter(|it| *it != self.network_number)
        {
            return Ok(Some(BlockingCondition::OtherNetwork(
                self.get_network(number).id,
            )));
        }
        let unknown_id = self.get_network(self.network_number).unknown_id;
        let unknown_id = unknown_id.filter(|_| self.summary.may_lack_random_ids);
        Ok((unknown_id.map(TransferId::from_bytes).transpose()?).map(BlockingCondition::UnknownId))
    }

    /// Gives an unused file the account's network on the user's word, unless its marker names another.
    pub(super) fn adopt_network(&mut self) -> Result<()> {
        if self.summary.current_network.is_some() {
            return Ok(());
        }
        let network_id = self.select_network(true);
        self.set_current_network(network_id.unwrap_or(self.account.network.id))
    }

    pub(super) fn set_current_network(&mut self, network_id: Digest) -> Result<()> {
        self.summary.current_network = Some(self.add_network(network_id)?);
        self.summary.network_marker = None;
        Ok(())
    }

    fn select_network(&self, is_adopted: bool) -> Result<Digest> {
        let marker = self.summary.network_marker.as_ref();
        (marker.context("an earlier release created it")?).select_network(self.account, is_adopted)
    }
}
