//! Uneven synthetic traffic: one dominant bank, and Zipf laws over other banks and over accounts.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use morrow_types::{Currency, ValidatorIndex};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, LogNormal, Zipf};

use super::schedule::{Payment, Schedule, ScheduledSend, Shard};

const ACCOUNT_COUNT: f64 = 10_000_000.0;
const CURRENCIES: [&str; 4] = ["USD", "EUR", "GBP", "JPY"];
/// A retry has one of these delays: one races the first send, the other follows its block.
const RETRY_DELAYS_US: [u64; 2] = [100_000, 3_000_000];

/// The shape of the traffic of all shards together.
#[allow(missing_docs)]
pub struct TrafficConfig {
    pub rate: u64,
    pub duration_seconds: u64,
    pub seed: u64,
    /// The validators that get first attempts.
    pub banks: Vec<ValidatorIndex>,
    pub busiest_validator: Option<ValidatorIndex>,
    pub busiest_share: Option<f64>,
    pub memo_bytes: u16,
    pub retry_fraction: f64,
}

struct Generator {
    /// `banks` is in descending order of traffic.
    config: TrafficConfig,
    busiest_share: f64,
    shard_count: u64,
    next_index: u64,
    random: ChaCha8Rng,
    other_banks: Zipf<f64>,
    accounts: Zipf<f64>,
    amounts: LogNormal<f64>,
    currencies: Vec<Currency>,
    /// One queue for each of [`RETRY_DELAYS_US`], so each is in order of time.
    retries: [VecDeque<ScheduledSend>; 2],
}

/// Every shard derives the same banks from the seed, and its own transfers.
pub fn generate_schedule(mut config: TrafficConfig, shard: Shard) -> Result<Schedule> {
    let mut random = ChaCha8Rng::seed_from_u64(config.seed);
    config.banks.shuffle(&mut random);
    if let Some(busiest) = config.busiest_validator {
        let position = config.banks.iter().position(|bank| *bank == busiest);
        ensure!(
            position.is_some(),
            "--busiest-validator {busiest} is skipped or not in the node list"
        );
        config.banks.swap(0, position.unwrap_or(0));
    }
    let busiest_share = config
        .busiest_share
        .unwrap_or_else(|| random.random_range(get_min_busiest_share(config.banks.len())..0.5));
    tracing::info!(
        "the busiest bank is validator {}, with {:.0}% of the traffic",
        config.banks[0],
        100.0 * busiest_share
    );
    random.set_stream(1 + shard.index);
    let peak_rate = (config.rate as f64 * (1.0 + config.retry_fraction)) as u64 / shard.count;
    let generator = Generator {
        busiest_share: if config.banks.len() == 1 {
            1.0
        } else {
            busiest_share
        },
        shard_count: shard.count,
        next_index: shard.index,
        random,
        other_banks: Zipf::new((config.banks.len() - 1).max(1) as f64, 1.0)?,
        accounts: Zipf::new(ACCOUNT_COUNT, 1.0)?,
        amounts: LogNormal::new(9.0, 2.0)?,
        currencies: CURRENCIES
            .iter()
            .map(|code| code.parse())
            .collect::<Result<_, _>>()?,
        retries: Default::default(),
        config,
    };
    Ok(Schedule {
        sends: Box::new(generator),
        peak_rate,
    })
}

/// Returns 0.3, or more where so few banks share the rest that the second would be as busy.
fn get_min_busiest_share(bank_count: usize) -> f64 {
    let harmonic_sum: f64 = (1..bank_count).map(|rank| 1.0 / rank as f64).sum();
    (1.0 / (1.0 + harmonic_sum) + 0.05).clamp(0.3, 0.49)
}

impl Generator {
    fn get_next_offset_us(&self) -> Option<u64> {
        let is_in_run = self.next_index < self.config.rate * self.config.duration_seconds;
        is_in_run.then(|| {
            (u128::from(self.next_index) * 1_000_000 / u128::from(self.config.rate)) as u64
        })
    }

    fn draw_send(&mut self, offset_us: u64) -> Option<ScheduledSend> {
        let random = &mut self.random;
        let is_busiest = random.random_bool(self.busiest_share);
        let rank = if is_busiest {
            0
        } else {
            self.other_banks.sample(random) as usize
        };
        let payment = Payment {
            index: self.next_index,
            offset_us,
            bank: self.config.banks[rank.min(self.config.banks.len() - 1)],
            sender: self.accounts.sample(random) as u64 - 1,
            receiver: self.accounts.sample(random) as u64 - 1,
            amount: self.amounts.sample(random).ceil() as u64,
            currency: *self.currencies.choose(random)?,
            memo_bytes: self.config.memo_bytes,
            is_repeated: random.random_bool(self.config.retry_fraction),
        };
        self.next_index += self.shard_count;
        if payment.is_repeated {
            let queue = random.random_range(0..RETRY_DELAYS_US.len());
            let validator = *self.config.banks.choose(random)?;
            self.retries[queue].push_back(ScheduledSend {
                offset_us: offset_us + RETRY_DELAYS_US[queue],
                validator,
                payment,
            });
        }
        Some(ScheduledSend::new(payment))
    }
}

impl Iterator for Generator {
    type Item = ScheduledSend;

    fn next(&mut self) -> Option<ScheduledSend> {
        let next_offset_us = self.get_next_offset_us();
        let queues = self.retries.iter_mut();
        let earliest =
            queues.min_by_key(|queue| queue.front().map_or(u64::MAX, |send| send.offset_us))?;
        let retry = earliest.pop_front_if(|send| {
            next_offset_us.is_none_or(|offset_us| send.offset_us <= offset_us)
        });
        retry.or_else(|| self.draw_send(next_offset_us?))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn create_config(seed: u64) -> TrafficConfig {
        TrafficConfig {
            rate: 10_000,
            duration_seconds: 4,
            seed,
            banks: (49..150).map(ValidatorIndex).collect(),
            busiest_validator: None,
            busiest_share: None,
            memo_bytes: 13,
            retry_fraction: 0.1,
        }
    }

    fn generate_sends(seed: u64, index: u64, count: u64) -> Vec<ScheduledSend> {
        generate_schedule(create_config(seed), Shard { index, count })
            .unwrap()
            .sends
            .collect()
    }

    fn find_busiest_bank(sends: &[ScheduledSend]) -> (usize, f64) {
        let mut counts = [0; 150];
        sends
            .iter()
            .for_each(|send| counts[send.payment.bank.as_usize()] += 1);
        let (bank, count) = counts
            .into_iter()
            .enumerate()
            .max_by_key(|(_, count)| *count)
            .unwrap();
        (bank, f64::from(count) / sends.len() as f64)
    }

    #[test]
    fn traffic_is_uneven_ordered_and_avoids_skipped_validators() {
        for seed in 0..5 {
            let sends = generate_sends(seed, 0, 1);
            assert!(sends.is_sorted_by_key(|send| send.offset_us));
            assert!((43_500..44_500).contains(&sends.len()));
            assert!(sends.iter().all(|send| send.validator.0 >= 49));
            assert!((0.29..0.51).contains(&find_busiest_bank(&sends).1));
            // The first of 10 million accounts has 1 / H(10^7) = 6% of the draws.
            let first_account_count = sends.iter().filter(|send| send.payment.sender == 0).count();
            assert!((2200..3100).contains(&first_account_count));
        }
    }

    #[test]
    fn named_validator_is_the_busiest_of_four() {
        for seed in 0..20 {
            let config = TrafficConfig {
                banks: (0..4).map(ValidatorIndex).collect(),
                busiest_validator: Some(ValidatorIndex(2)),
                ..create_config(seed)
            };
            let schedule = generate_schedule(config, Shard { index: 0, count: 1 }).unwrap();
            assert_eq!(find_busiest_bank(&schedule.sends.collect::<Vec<_>>()).0, 2);
        }
    }

    #[test]
    fn shards_partition_the_transfers_and_share_the_busiest_bank() {
        let shards = [0, 1, 2].map(|index| generate_sends(9, index, 3));
        assert_eq!(
            shards
                .iter()
                .map(|sends| find_busiest_bank(sends).0)
                .collect::<BTreeSet<_>>()
                .len(),
            1
        );
        let first_sends = shards
            .iter()
            .flatten()
            .filter(|send| send.offset_us == send.payment.offset_us);
        let mut indexes: Vec<u64> = first_sends.map(|send| send.payment.index).collect();
        indexes.sort_unstable();
        assert_eq!(indexes, (0..40_000).collect::<Vec<_>>());
    }
}
