//! A reference is paid once, with the amount that the user meant, or `submit` names the cause.

mod accounts;
mod damage;
mod files;
mod first_use;
mod getting_started;
mod key_replacement;
mod log_checks;
mod outputs;
mod property;
mod records;
mod recovery;
mod reruns;
mod single;
mod slow_signer;
pub mod sources;

use std::fs;
use std::path::PathBuf;

use morrow_client::get_unix_ms;
use morrow_crypto::{PublicKey, SigningKey};
use morrow_payments::{StateFile, Timestamp};
use morrow_types::MAX_ID_LEAD_MS;
use serde_json::Value;

use crate::support::{TestNetwork, wait_until};

pub const HEADER: &str = "reference,receiver,amount,currency,memo\n";
/// A creation time that precedes every payment, so that all files of a test count as reruns of one.
pub const CREATED: &str = "2000-01-01T00:00:00Z";
pub const SHORT_LIFETIME: [&str; 2] = ["--transfer-lifetime-ms", "10000"];

/// A key from `keygen`, in the file `NAME.key`. It pays itself.
pub struct Account {
    pub name: String,
    pub key: PublicKey,
    pub state_path: PathBuf,
}

impl Account {
    pub fn generate(network: &TestNetwork, name: &str) -> Self {
        Self::generate_with_flags(network, name, "")
    }

    pub fn generate_with_flags(network: &TestNetwork, name: &str, flags: &str) -> Self {
        let output = network.run_json(&format!("keygen --output {name}.key {flags}"));
        Self {
            name: name.to_owned(),
            key: output[0]["public_key"].as_str().unwrap().parse().unwrap(),
            state_path: network.directory.path().join(format!("{name}.key.state")),
        }
    }

    /// Generates keys until the current slot of one ends in three to seven seconds.
    pub fn generate_before_slot_end(network: &TestNetwork, prefix: &str) -> Self {
        let mut accounts = (0..).map(|index| Self::generate(network, &format!("{prefix}-{index}")));
        let ends_soon =
            |account: &Self| (3000..7000).contains(&account.get_remaining_slot_ms(network));
        accounts.find(ends_soon).unwrap()
    }

    /// Computes the slot independently: its offset is the public key's first eight bytes, little-endian.
    pub fn get_remaining_slot_ms(&self, network: &TestNetwork) -> u64 {
        let length_ms = network.get_network().parameters.transfer_lifetime_ms + MAX_ID_LEAD_MS + 1;
        let offset_ms = u64::from_le_bytes(self.key.0.as_chunks().0[0]) % length_ms;
        length_ms - (get_unix_ms() - offset_ms) % length_ms
    }

    pub fn get_slot_end_ms(&self, network: &TestNetwork) -> u64 {
        self.get_remaining_slot_ms(network) + get_unix_ms()
    }

    pub fn format_command(&self, command: &str, flags: &str) -> String {
        format!("{command} --directory . --key {}.key {flags}", self.name)
    }

    pub fn format_single(&self, reference: &str, amount: u64) -> String {
        let flags = format!(
            "--reference {reference} --receiver {} --amount {amount} --currency EUR",
            self.key
        );
        self.format_command("submit", &flags)
    }

    /// Writes a CSV file in which `KEY` stands for the key, and returns the command that pays it.
    pub fn write_csv(&self, network: &TestNetwork, text: &str) -> String {
        let name = format!("{:016x}.csv", rand::random::<u64>());
        network.write_file(&name, text.replace("KEY", &self.key.to_string()));
        self.format_command("submit", &format!("--file {name} --created {CREATED}"))
    }

    /// Like [`Self::write_csv`], for rows in which reference `rN` has the amount N.
    pub fn write_rows(
        &self,
        network: &TestNetwork,
        amounts: impl IntoIterator<Item = u64>,
    ) -> String {
        let rows = amounts
            .into_iter()
            .map(|amount| format!("r{amount},KEY,{amount},EUR,\n"));
        self.write_csv(network, &(HEADER.to_owned() + &rows.collect::<String>()))
    }

    pub fn open_state_file(&self, network: &TestNetwork, name: &str) -> anyhow::Result<StateFile> {
        let key_file = network.read_file(&format!("{}.key", self.name));
        let key_file: Value = serde_json::from_slice(&key_file).unwrap();
        let seed = hex::decode(key_file["secret_key"].as_str().unwrap()).unwrap();
        let key = SigningKey::from_seed(seed.try_into().unwrap());
        StateFile::open(
            &network.directory.path().join(name),
            &key,
            &network.get_network(),
            true,
        )
    }

    /// Adopts the state file `name` if it is missing, without reading the log. Returns its flag.
    pub fn adopt_state(&self, network: &TestNetwork, name: &str) -> String {
        if !network.directory.path().join(name).exists() {
            self.open_state_file(network, name).unwrap();
        }
        format!(" --state {name}")
    }

    /// Returns the flag that skips the pruned blocks that the key's own state file has not read.
    pub fn format_skip_flag(&self, network: &TestNetwork) -> String {
        let state_file = self.open_state_file(network, &format!("{}.key.state", self.name));
        let height = futures::executor::block_on(state_file.unwrap().get_next_height());
        format!("--skip-pruned {}", height.unwrap())
    }

    pub fn read_state(&self) -> Vec<u8> {
        fs::read(&self.state_path).unwrap()
    }

    /// Overwrites the state file in place, as `cp` does.
    pub fn restore_state(&self, backup: &[u8]) {
        fs::write(&self.state_path, backup).unwrap();
    }

    /// Returns the amounts of the account's transfers, ascending, without the announcement of its cutover.
    pub fn list_amounts(&self, transfers: &[Value]) -> Vec<u64> {
        let own = transfers
            .iter()
            .filter(|it| it["sender"] == self.key.to_string() && !is_announcement(it));
        let mut amounts: Vec<u64> = own
            .map(|transfer| transfer["amount"].as_u64().unwrap())
            .collect();
        amounts.sort_unstable();
        amounts
    }

    #[track_caller]
    pub fn assert_paid(&self, network: &TestNetwork, expected: impl IntoIterator<Item = u64>) {
        let amounts = self.list_amounts(&network.read_ordered_transfers());
        assert_eq!(amounts, Vec::from_iter(expected));
    }
}

pub fn is_announcement(transfer: &Value) -> bool {
    transfer["amount"] == 0 && transfer["currency"] == "XXX"
}

/// Returns `command` for a file that is made now.
pub fn set_created_to_now(command: &str) -> String {
    command.replace(CREATED, &Timestamp(get_unix_ms()).to_string())
}

pub fn wait_for_time(unix_ms: u64) {
    wait_until("the slot ends", || get_unix_ms() > unix_ms);
}

/// Returns the seeds that `MORROW_FIRST_SEED` and `MORROW_SEED_COUNT` select.
pub fn read_seeds(default_count: u64) -> std::ops::Range<u64> {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first_seed = read_variable("MORROW_FIRST_SEED", 0);
    first_seed..first_seed + read_variable("MORROW_SEED_COUNT", default_count)
}
