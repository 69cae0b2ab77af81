//! Draws what the banks submit.

use std::collections::VecDeque;

use fastrand::Rng;
use morrow_crypto::SigningKey;
use morrow_types::{Transfer, TransferFields, TransferId};

use crate::keys::Keys;
use crate::random::{create_stream, derive_seed, draw_chance};
use crate::scenario::{LoadSettings, Scenario};
use crate::time::{Micros, SECOND, to_unix_ms};

const ACCOUNT_COUNT: u64 = 4;
/// How many earlier transfers can be repeated.
const HISTORY_LENGTH: usize = 64;
/// A stale id's lifetime ends within this time of its submission, before or after.
const STALE_MARGIN_MS: u64 = 1_500;

pub(crate) struct Workload<'a> {
    keys: &'a Keys,
    load: &'a LoadSettings,
    /// The honest validators, each of which has a bank.
    banks: Vec<u16>,
    busiest_bank: u16,
    accounts: Vec<SigningKey>,
    history: VecDeque<(usize, Transfer)>,
    random: Rng,
}

impl<'a> Workload<'a> {
    pub fn new(scenario: &'a Scenario, keys: &'a Keys) -> Self {
        let mut random = create_stream(scenario.seed, "workload");
        let banks = scenario.list_honest();
        let create_account =
            |index| SigningKey::from_seed(derive_seed(scenario.seed, "account", index));
        Self {
            keys,
            load: &scenario.load,
            busiest_bank: banks[random.usize(..banks.len())],
            banks,
            accounts: (0..ACCOUNT_COUNT).map(create_account).collect(),
            history: VecDeque::new(),
            random,
        }
    }

    /// Returns the time until the next burst, or `None` if there is no load.
    pub fn draw_gap(&mut self) -> Option<Micros> {
        let mean = (self.load.burst_size * SECOND).checked_div(self.load.rate)?;
        Some(self.random.u64(..=2 * mean))
    }

    pub fn draw_bank(&mut self) -> u16 {
        match draw_chance(&mut self.random, self.load.busiest_bank_percent) {
            true => self.busiest_bank,
            false => self.banks[self.random.usize(..self.banks.len())],
        }
    }

    /// Returns a transfer, and whether it is an ordinary new one, whose latency counts.
    pub fn draw_transfer(&mut self, now: Micros) -> (Transfer, bool) {
        let earlier = self.random.choice(&self.history).cloned();
        if let Some((account, transfer)) = earlier {
            if draw_chance(&mut self.random, self.load.repeat_percent) {
                return (transfer, false);
            }
            if draw_chance(&mut self.random, self.load.conflict_percent) {
                return (
                    self.sign_transfer(account, account, transfer.to_ref().get_id()),
                    false,
                );
            }
        }
        let (account, mut created_ms) = (self.random.usize(..self.accounts.len()), to_unix_ms(now));
        let is_stale = draw_chance(&mut self.random, self.load.stale_percent);
        if is_stale {
            let lifetime_ms = self.keys.network.parameters.transfer_lifetime_ms;
            created_ms -= lifetime_ms + STALE_MARGIN_MS;
            created_ms += self.random.u64(..2 * STALE_MARGIN_MS);
        }
        let mut id_bytes = [0; 10];
        self.random.fill(&mut id_bytes);
        let id = TransferId::new(created_ms, &id_bytes);
        if draw_chance(&mut self.random, self.load.invalid_percent) {
            return (
                self.sign_transfer(account, (account + 1) % self.accounts.len(), id),
                false,
            );
        }
        let transfer = self.sign_transfer(account, account, id);
        if self.history.len() == HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back((account, transfer.clone()));
        (transfer, !is_stale)
    }

    fn sign_transfer(&mut self, sender: usize, signer: usize, id: TransferId) -> Transfer {
        let fields = TransferFields {
            id,
            sender: self.accounts[sender].public_key(),
            receiver: self.accounts[self.random.usize(..self.accounts.len())].public_key(),
            amount: self.random.u64(1..1_000_000_000),
            currency: "EUR".parse().expect("EUR is a currency code"),
            memo: vec![b'.'; self.load.memo_bytes],
        };
        let sign = |message: &[u8]| (self.keys.sign_message)(&self.accounts[signer], message);
        fields
            .sign_with(&self.keys.network, sign)
            .expect("memo_bytes was validated")
    }
}
