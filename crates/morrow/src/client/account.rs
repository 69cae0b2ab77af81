//! The flags that name an account's key and its record of payments.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use morrow_crypto::{Digest, SigningKey};
use morrow_payments::StateFile;
use morrow_types::{Genesis, KeyOrigin, Network};

use super::connection::ConnectionArguments;
use super::key_file::read_key_file;

#[derive(clap::Args)]
#[group(skip)]
pub struct AccountArguments {
    /// The sender's key file, from `morrow keygen`
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The key's record of its payments, from `morrow keygen` [default: KEY.state]
    #[arg(long, value_name = "FILE")]
    pub state: Option<PathBuf>,
}

impl AccountArguments {
    pub fn read_key(&self) -> Result<SigningKey> {
        read_key_file(&self.key)
    }

    pub async fn open_state_file(
        &self,
        key: &SigningKey,
        connection: &ConnectionArguments,
    ) -> Result<StateFile> {
        let path = self.get_state_path();
        let (genesis, verifier) = connection.load_genesis()?;
        let state_file = StateFile::open(&path, key, &genesis.to_network(), false)?;
        // A snapshot of a running machine has everything by which a new key could be recognized.
        ensure!(
            !is_production(&genesis) || state_file.has_network().await?,
            "state file {} names no network, so it may be a snapshot of a key that has since paid on another network. If the key has paid on no other network, run `morrow reconcile --adopt-state {}`. Create further keys with `morrow keygen --genesis FILE`",
            path.display(),
            state_file.get_network().id
        );
        state_file.synchronize_trust(verifier.into()).await?;
        Ok(state_file)
    }

    /// Accepts a state file that [`Self::open_state_file`] refuses as missing, unused or copied, on the
    /// user's word that the key pays only on the network `network_id`.
    pub async fn adopt_state_file(
        &self,
        key: &SigningKey,
        network: &Network,
        network_id: Digest,
    ) -> Result<StateFile> {
        ensure!(
            network_id == network.id,
            "--adopt-state is {network_id}, but genesis defines network {}",
            network.id
        );
        let path = self.get_state_path();
        if let Ok(state_file) = StateFile::open(&path, key, network, false) {
            ensure!(
                !state_file.has_network().await?,
                "state file {} needs no adoption, so omit --adopt-state",
                path.display()
            );
        }
        StateFile::open(&path, key, network, true)
    }

    fn get_state_path(&self) -> PathBuf {
        (self.state.clone()).unwrap_or_else(|| get_state_path(&self.key))
    }
}

/// Returns the default path of the state file of the key file at `key_path`.
pub fn get_state_path(key_path: &Path) -> PathBuf {
    key_path.with_added_extension("state")
}

/// Returns whether `genesis` is from a key ceremony other than a rehearsal.
pub fn is_production(genesis: &Genesis) -> bool {
    // `dkg rehearse` gives these names.
    let mut members = genesis.validators.iter().enumerate();
    let is_rehearsal = members.all(|(index, member)| member.name == format!("validator-{index}"));
    !is_rehearsal && genesis.key_origin != KeyOrigin::Dealer
}
