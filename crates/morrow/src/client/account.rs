//! The flags that name an account's key and its state file.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use morrow_client::Client;
use morrow_crypto::Digest;
use morrow_payments::{
    Payer, PayerConfig, PaymentKey, PaymentPolicy, Predecessor, StateFile, Timestamp,
};
use morrow_types::{Genesis, Network};

use super::connection::ConnectionArguments;
use super::key_file::AccountKey;
use super::rotation::open_predecessors;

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
    pub fn new(key: PathBuf, state: Option<PathBuf>) -> Self {
        Self { key, state }
    }

    pub fn read_key(&self) -> Result<AccountKey> {
        AccountKey::read_file(&self.key)
    }

    pub async fn open_state_file(
        &self,
        key: &AccountKey,
        connection: &ConnectionArguments,
    ) -> Result<StateFile> {
        open_state_file(key, &self.get_state_path(), &connection.load_genesis()?.0).await
    }

    pub async fn open_payer_files(
        &self,
        key: &AccountKey,
        connection: &ConnectionArguments,
    ) -> Result<PayerFiles> {
        let (genesis, _) = connection.load_genesis()?;
        Ok(PayerFiles {
            state_file: open_state_file(key, &self.get_state_path(), &genesis).await?,
            predecessors: open_predecessors(key, &genesis).await?,
        })
    }

    /// Accepts a state file that [`Self::open_state_file`] refuses as missing, unused or copied, on the
    /// user's word that the key pays only on the network `network_id`.
    pub async fn adopt_state_file(
        &self,
        key: &AccountKey,
        network: &Network,
        network_id: Digest,
    ) -> Result<StateFile> {
        ensure!(
            network_id == network.id,
            "--adopt-state is {network_id}, but genesis defines network {}",
            network.id
        );
        let path = self.get_state_path();
        if let Ok(state_file) = StateFile::open(&path, key.open_payment_key()?, network, false) {
            ensure!(
                !state_file.has_network().await?,
                "state file {} needs no adoption, so omit --adopt-state",
                path.display()
            );
        }
        StateFile::open(&path, key.open_payment_key()?, network, true)
    }

    pub fn get_state_path(&self) -> PathBuf {
        (self.state.clone()).unwrap_or_else(|| get_state_path(&self.key))
    }
}

/// The state files of a key and of its predecessors.
pub struct PayerFiles {
    pub state_file: StateFile,
    predecessors: Vec<Predecessor>,
}

impl PayerFiles {
    pub fn iter_state_files(&self) -> impl Iterator<Item = &StateFile> {
        std::iter::once(&self.state_file).chain(self.predecessors.iter().map(|it| &it.state_file))
    }

    pub fn create_payer(
        &self,
        client: Client,
        config: PayerConfig,
        policy: PaymentPolicy,
    ) -> Payer {
        let mut payer = Payer::new(client, self.state_file.clone(), config);
        payer.set_policy(policy);
        for predecessor in &self.predecessors {
            payer.add_predecessor(predecessor.clone());
        }
        payer
    }
}

pub async fn open_state_file(
    key: &AccountKey,
    path: &Path,
    genesis: &Genesis,
) -> Result<StateFile> {
    open_state_file_as(key, key.open_payment_key()?, path, genesis).await
}

/// Like [`open_state_file`], with `payment_key` in place of the secret of `key`.
pub async fn open_state_file_as(
    key: &AccountKey,
    payment_key: PaymentKey,
    path: &Path,
    genesis: &Genesis,
) -> Result<StateFile> {
    let state_file = StateFile::open(path, payment_key, &genesis.to_network(), false)?;
    // A snapshot of a running machine has everything by which a new key could be recognized.
    ensure!(
        !genesis.is_production() || state_file.has_network().await?,
        "state file {} names no network, so it may be a snapshot of a key that has since paid on another network. If the key has paid on no other network, run `morrow reconcile --adopt-state {}`. Create further keys with `morrow keygen --genesis FILE`",
        path.display(),
        state_file.get_network().id
    );
    state_file.synchronize_genesis(genesis).await?;
    apply_cutover(key, &state_file).await?;
    Ok(state_file)
}

/// Copies any cutover of `key` to its state file, which may be a backup or that of another machine.
pub async fn apply_cutover(key: &AccountKey, state_file: &StateFile) -> Result<()> {
    ensure!(
        key.get_public_key() == state_file.get_sender(),
        "{} has another key now",
        key.path.display()
    );
    match key.rotation.successor {
        Some(link) => {
            state_file
                .record_successor(link.public_key, Timestamp(link.cutover_ms))
                .await
        }
        None => {
            if let Some(cutover) = state_file.find_unfinished_cutover().await? {
                tracing::warn!(
                    "{} pays nothing from {cutover} on, but has no successor. If `morrow keygen --predecessor` was interrupted, run the same command again, with a later --cutover if that has passed",
                    key.path.display()
                );
            }
            Ok(())
        }
    }
}

/// Returns the default path of the state file of the key file at `key_path`.
pub fn get_state_path(key_path: &Path) -> PathBuf {
    key_path.with_added_extension("state")
}
