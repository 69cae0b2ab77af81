//! Checks that hostile validators propose no more blocks than the election gives them (P3).
//!
//! The share is random, so a fixed limit on a short run would raise false alarms. This is a CUSUM
//! test: it adds up the evidence that hostile blocks are more likely than the protocol allows.

/// The sum at which the check fails. A false alarm then has probability e^-22, or 3e-10, per block.
const MAX_LOG_LIKELIHOOD_RATIO: f64 = 22.0;

#[derive(Default)]
pub(super) struct LeadershipChecker {
    log_likelihood_ratio: f64,
    /// The blocks since the sum was last zero.
    block_count: u64,
    hostile_count: u64,
}

impl LeadershipChecker {
    /// Records a block whose proposer is hostile with a probability of at most `max_share`.
    /// Describes the excess if there is one.
    pub fn record_block(&mut self, is_hostile: bool, max_share: f64) -> Option<String> {
        if max_share <= 0.0 || max_share >= 1.0 {
            return None;
        }
        // The alternative is that hostile validators take a fifth of the honest validators' blocks.
        let likelihood_ratio = if is_hostile {
            (0.2 + 0.8 * max_share) / max_share
        } else {
            0.8
        };
        self.log_likelihood_ratio += f64::ln(likelihood_ratio);
        self.block_count += 1;
        self.hostile_count += u64::from(is_hostile);
        if (0.0..MAX_LOG_LIKELIHOOD_RATIO).contains(&self.log_likelihood_ratio) {
            return None;
        }
        let run = std::mem::take(self);
        (run.log_likelihood_ratio > 0.0).then(|| {
            format!(
                "hostile validators proposed {} of {} consecutive blocks, expected at most {:.1}%",
                run.hostile_count,
                run.block_count,
                100.0 * max_share
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_blocks_to_failure(share: f64, max_share: f64) -> Option<usize> {
        let (mut checker, mut random) = (LeadershipChecker::default(), fastrand::Rng::with_seed(1));
        (0..1_000_000).position(|_| {
            checker
                .record_block(random.f64() < share, max_share)
                .is_some()
        })
    }

    #[test]
    fn allowed_share_passes_and_a_higher_one_fails() {
        assert_eq!(count_blocks_to_failure(0.485, 0.485), None);
        assert!(count_blocks_to_failure(0.75, 0.485).is_some_and(|count| count < 500));
        assert!(count_blocks_to_failure(0.485, 0.327).is_some_and(|count| count < 1_000));
    }
}
