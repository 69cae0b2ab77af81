//! `morrow keygen`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use morrow_client::get_unix_ms;
use morrow_crypto::SigningKey;
use morrow_payments::{StateFile, Timestamp, defer_suspension};
use morrow_types::{Address, Genesis};
use serde_json::json;

use crate::client::account::get_state_path;
use crate::client::key_file::{AccountKey, Secret};
use crate::client::rotation::RetiringKey;
use crate::client::run_async;
use crate::output::{UsageError, print_json, print_line};

const ROTATION_HEADING: &str = "Replacing a key";
/// A cutover cannot be undone, so this limit must exclude a mistyped year.
const MAX_CUTOVER_DELAY_DAYS: u64 = 90;
/// An earlier cutover is a mistyped year or zone. It would apply at once, before other copies of the
/// old key know of it.
const MAX_CUTOVER_AGE_MINUTES: u64 = 10;

/// Create an account's Ed25519 key and print its address
///
/// It also creates FILE.state, in which `morrow submit` records the references that the key has paid.
/// The JSON has `address`, and `public_key`, which is the form in receipts and blocks. Every flag
/// for a receiver or a sender takes either.
#[derive(clap::Args)]
pub struct Arguments {
    /// The key file to create, with mode 0600. An existing file is never overwritten
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The network on which the key will pay. Without it, a network from a key ceremony needs
    /// `morrow reconcile --adopt-state` before the key's first use
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Create a master key, which derives an account from each name
    #[arg(long)]
    accounts: bool,
    /// Name an Ed25519 key that a token has generated as non-extractable, as in
    /// pkcs11:token=LABEL;object=LABEL?module-path=LIBRARY&pin-source=FILE
    #[arg(long, value_name = "URI", conflicts_with = "accounts")]
    pkcs11: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// A key that the new one replaces, so that none of its references is paid again. Its file gets
    /// the cutover. The flag can be repeated
    #[arg(long, value_name = "FILE", requires_all = ["genesis", "cutover"], help_heading = ROTATION_HEADING)]
    predecessor: Vec<PathBuf>,
    /// The state file of each predecessor, in their order [default: PREDECESSOR.state]
    #[arg(long, value_name = "FILE", requires = "predecessor", help_heading = ROTATION_HEADING)]
    predecessor_state: Vec<PathBuf>,
    /// When the new key takes over, such as 2027-01-08T22:00:00Z, at most 90 days from now. It is
    /// rounded up by at most a few minutes. Every copy of a predecessor must have its updated key file
    /// by then
    #[arg(long, value_name = "TIME", requires = "predecessor", help_heading = ROTATION_HEADING)]
    cutover: Option<Timestamp>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    if ![0, arguments.predecessor.len()].contains(&arguments.predecessor_state.len()) {
        bail!(UsageError(
            "pass --predecessor-state once for each --predecessor".to_owned()
        ));
    }
    let genesis = arguments
        .genesis
        .as_deref()
        .map(Genesis::load)
        .transpose()?;
    let genesis = genesis.as_ref().map(|(genesis, _)| genesis);
    let key = run_async(1, async {
        defer_suspension()?;
        let (key, retiring_keys) = match arguments.resume_rotation(genesis).await? {
            Some(rotation) => rotation,
            None => arguments.create_key(genesis).await?,
        };
        for retiring_key in retiring_keys {
            (retiring_key.record_successor(&key).await)
                .context("the replacement is unfinished; run the same command again")?;
        }
        Ok(key)
    })?;
    let address = Address(key.get_public_key());
    let mut result = json!({ "public_key": address.0 });
    // Nothing can be paid from the address of a master key itself.
    if !key.is_master() {
        result["address"] = address.to_string().into();
    }
    if let Some(cutover_ms) = key
        .rotation
        .predecessors
        .iter()
        .map(|link| link.cutover_ms)
        .max()
    {
        let cutover = Timestamp(cutover_ms);
        tracing::info!(
            "the new key pays from {cutover} on. Before then, give every other copy of a predecessor its updated key file, and stop or upgrade each of its gateways of a release before 0.5.0, which ignores the cutover"
        );
        result["cutover"] = cutover.to_string().into();
    }
    if arguments.json {
        print_json(&result)
    } else if key.is_master() {
        print_line("`morrow address` prints the address of each account")
    } else {
        print_line(address)
    }
}

impl Arguments {
    fn check_cutover(&self) -> Result<()> {
        let latest = Timestamp(get_unix_ms() + MAX_CUTOVER_DELAY_DAYS * 86_400_000);
        if let Some(cutover) = self.cutover.filter(|cutover| *cutover > latest) {
            bail!(UsageError(format!(
                "--cutover {cutover} is more than {MAX_CUTOVER_DELAY_DAYS} days from now; nothing was changed. Pass a time up to {latest}"
            )));
        }
        let now = Timestamp(get_unix_ms());
        let earliest = Timestamp(now.0.saturating_sub(MAX_CUTOVER_AGE_MINUTES * 60_000));
        if let Some(cutover) = self.cutover.filter(|cutover| *cutover < earliest) {
            bail!(UsageError(format!(
                "--cutover {cutover} has passed; nothing was changed. To replace the key at once, pass {now}"
            )));
        }
        Ok(())
    }

    fn check_paths(&self) -> Result<()> {
        let state_path = get_state_path(&self.output);
        ensure!(
            !self.output.exists(),
            "{} already exists; nothing was changed. Choose another --output for a new key",
            self.output.display()
        );
        ensure!(
            !state_path.exists(),
            "{} exists and records the payments of an earlier key with this name. Keep it, and choose another --output",
            state_path.display()
        );
        Ok(())
    }

    /// Returns the key at `--output` and its remaining predecessors, if a run with the same
    /// predecessors was interrupted after it had written that key. They get the cutover of this run.
    async fn resume_rotation(
        &self,
        genesis: Option<&Genesis>,
    ) -> Result<Option<(AccountKey, Vec<RetiringKey>)>> {
        let (Some((genesis, earliest)), Ok(mut key)) = (
            genesis.zip(self.cutover),
            AccountKey::read_file(&self.output),
        ) else {
            return Ok(None);
        };
        let expected = (self.predecessor.iter()).map(|path| {
            AccountKey::read_file(path)
                .ok()
                .map(|it| it.get_public_key())
        });
        if !expected.eq(key
            .rotation
            .predecessors
            .iter()
            .map(|it| Some(it.public_key)))
        {
            return Ok(None);
        }
        let uri = match &key.secret {
            Secret::Token { uri, .. } => Some(uri),
            _ => None,
        };
        if uri != self.pkcs11.as_ref() || key.is_master() != self.accounts {
            return Ok(None);
        }
        let retiring_keys = RetiringKey::open_unfinished(&key, genesis).await?;
        if retiring_keys.is_empty() {
            return Ok(None);
        }
        self.check_cutover()?;
        // The key has paid nothing, because it refuses a predecessor that does not name it.
        let state_path = get_state_path(&self.output);
        if !state_path.try_exists()? {
            StateFile::create(&state_path, &key.get_public_key())?;
        }
        let payment_key = key.open_read_only_key(&mut Vec::new())?;
        StateFile::open(&state_path, payment_key, &genesis.to_network(), true)?;
        // No other copy of these predecessors knows the earlier cutover, which may have passed.
        for retiring_key in &retiring_keys {
            let link = retiring_key
                .schedule_cutover(&self.output, earliest)
                .await?;
            let mut links = key.rotation.predecessors.iter_mut();
            if let Some(stored) = links.find(|it| it.public_key == link.public_key) {
                stored.cutover_ms = link.cutover_ms;
            }
        }
        key.replace_file()?;
        Ok(Some((key, retiring_keys)))
    }

    /// Returns the new key, and the predecessors that must still record it. Every check, and every call
    /// to a token, precedes the first write.
    async fn create_key(
        &self,
        genesis: Option<&Genesis>,
    ) -> Result<(AccountKey, Vec<RetiringKey>)> {
        self.check_paths()?;
        self.check_cutover()?;
        let secret = match &self.pkcs11 {
            Some(uri) => Secret::from_token(uri)?,
            None if self.accounts => Secret::Master(SigningKey::from_seed(rand::random())),
            None => Secret::Local(SigningKey::from_seed(rand::random())),
        };
        let mut key = AccountKey::new(self.output.clone(), secret);
        let payment_key = key.open_read_only_key(&mut Vec::new())?;
        let paths = self.predecessor.iter().enumerate().map(|(index, path)| {
            let state_path = self.predecessor_state.get(index).cloned();
            (path, state_path.unwrap_or_else(|| get_state_path(path)))
        });
        let retiring_keys = match genesis {
            Some(genesis) => RetiringKey::open_all(&mut key, paths, genesis).await?,
            None => Vec::new(),
        };
        let write_files = async {
            for (retiring_key, earliest) in retiring_keys.iter().zip(self.cutover.iter().cycle()) {
                let link = retiring_key
                    .schedule_cutover(&self.output, *earliest)
                    .await?;
                key.rotation.predecessors.push(link);
            }
            let state_path = get_state_path(&self.output);
            key.create_file()?;
            // Nobody has seen the public key yet, and a key file alone would block a second attempt.
            StateFile::create(&state_path, &key.get_public_key())
                .inspect_err(|_| drop(std::fs::remove_file(&self.output)))?;
            if let Some(genesis) = genesis {
                StateFile::open(&state_path, payment_key, &genesis.to_network(), true)?;
            }
            anyhow::Ok(())
        };
        if let Err(error) = write_files.await {
            for retiring_key in retiring_keys {
                retiring_key.cancel_cutover().await?;
            }
            return Err(error);
        }
        Ok((key, retiring_keys))
    }
}
