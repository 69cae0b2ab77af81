//! The sender index and the timestamps of pruned blocks, as validators exchange them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

/// The index names a sender by the first 48 bits of its key, so every prefix is below this.
pub const SENDER_PREFIX_END: u64 = 1 << 48;
/// The limit on the sender summaries of a [`SenderSummaryPage`].
pub const MAX_PAGE_SENDER_SUMMARIES: usize = 1024;
/// The limit on the heights of a query for timestamps.
pub const MAX_PAGE_TIMESTAMPS: u64 = 4096;

/// Senders with this prefix have no transfer above this height, in the blocks of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SenderSummary {
    /// The start of the sender's key.
    pub sender_prefix: u64,
    /// At least the height of its last transfer.
    pub height: u64,
}

/// Asks which senders may have transfers in some blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SenderSummaryQuery {
    /// The heights of the blocks.
    pub heights: Range<u64>,
    /// The lowest sender prefix to list. [`SENDER_PREFIX_END`] asks for the blocks' timestamps instead.
    pub first_prefix: u64,
}

impl SenderSummaryQuery {
    /// Iterates over the queries for the timestamps of the blocks at `heights`.
    pub fn iter_timestamp_queries(heights: Range<u64>) -> impl Iterator<Item = Self> {
        let end = heights.end;
        (heights.step_by(MAX_PAGE_TIMESTAMPS as usize)).map(move |start| Self {
            heights: start..end.min(start + MAX_PAGE_TIMESTAMPS),
            first_prefix: SENDER_PREFIX_END,
        })
    }

    /// Returns the heights whose timestamps an answer has. It is empty for a query for senders.
    pub fn get_timestamp_heights(&self) -> Range<u64> {
        let Range { start, end } = self.heights;
        match self.first_prefix {
            SENDER_PREFIX_END => start..end.min(start.saturating_add(MAX_PAGE_TIMESTAMPS)),
            _ => start..start,
        }
    }
}

/// The unproven answer to a query. An absent sender below `end_prefix` has no transfer in its blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SenderSummaryPage {
    /// The query.
    pub query: SenderSummaryQuery,
    /// By ascending prefix.
    pub sender_summaries: Vec<SenderSummary>,
    /// Where the next page starts, or [`SENDER_PREFIX_END`].
    pub end_prefix: u64,
    /// One for each of [`SenderSummaryQuery::get_timestamp_heights`]. An unknown one is 0.
    pub timestamps_ms: Vec<u64>,
}

impl SenderSummaryPage {
    /// Returns whether the sender summaries are ascending, and within the query and the size limit.
    pub fn is_well_formed(&self) -> bool {
        let prefixes = self.query.first_prefix..self.end_prefix;
        let is_in_query = |sender_summary: &SenderSummary| {
            prefixes.contains(&sender_summary.sender_prefix)
                && self.query.heights.contains(&sender_summary.height)
        };
        self.sender_summaries.len() <= MAX_PAGE_SENDER_SUMMARIES
            && self.timestamps_ms.len() == self.query.get_timestamp_heights().count()
            && prefixes.is_empty() != self.timestamps_ms.is_empty()
            && self.end_prefix <= SENDER_PREFIX_END
            && self.sender_summaries.iter().all(is_in_query)
            && (self.sender_summaries)
                .is_sorted_by(|left, right| left.sender_prefix < right.sender_prefix)
    }

    /// Returns, for each height, the timestamp that `honest_threshold` of `pages` have, or else 0. They
    /// must be well-formed answers to one query, each from another member.
    pub fn combine_timestamps(pages: &[&Self], honest_threshold: usize) -> Option<Self> {
        let first = pages.first().filter(|_| pages.len() >= honest_threshold)?;
        let choose_timestamp = |index: usize| {
            let mut values = Vec::from_iter(pages.iter().map(|page| page.timestamps_ms[index]));
            values.sort_unstable();
            (values.chunk_by(u64::eq))
                .rfind(|equal| equal.len() >= honest_threshold)
                .map_or(0, |equal| equal[0])
        };
        Some(Self {
            timestamps_ms: (0..first.timestamps_ms.len())
                .map(choose_timestamp)
                .collect(),
            query: first.query.clone(),
            sender_summaries: Vec::new(),
            end_prefix: SENDER_PREFIX_END,
        })
    }

    /// Returns the longest page that follows from `pages` if fewer than `honest_threshold` are false.
    /// They must be well-formed answers to one query, each from another member.
    ///
    /// Nothing certifies an absence, and honest pages differ because validators prune at other
    /// heights. So each height is chosen between two honest ones, where an absent sender has height 0.
    /// A liar can then neither hide a transfer nor add a sender.
    ///
    /// With few answers, no such height may exist for a sender that `has_later_transfer`, above the
    /// query. It gets the lowest height that is at least an honest one. An honest peer that has merged
    /// the later transfer would give the highest.
    pub fn combine_pages(
        pages: &[&Self],
        honest_threshold: usize,
        has_later_transfer: impl Fn(u64) -> bool,
    ) -> Option<Self> {
        let mut end_prefixes = Vec::from_iter(pages.iter().map(|page| page.end_prefix));
        end_prefixes.sort_unstable();
        let mut combined = Self {
            query: pages.first()?.query.clone(),
            sender_summaries: Vec::new(),
            end_prefix: *end_prefixes.iter().nth_back(honest_threshold - 1)?,
            timestamps_ms: Vec::new(),
        };
        let mut sender_summaries =
            Vec::from_iter(pages.iter().flat_map(|page| &page.sender_summaries));
        sender_summaries
            .sort_by_key(|sender_summary| (sender_summary.sender_prefix, sender_summary.height));
        for listed in
            sender_summaries.chunk_by(|left, right| left.sender_prefix == right.sender_prefix)
        {
            let sender_prefix = listed[0].sender_prefix;
            if sender_prefix >= combined.end_prefix {
                break;
            }
            let answer_count =
                pages.len() - end_prefixes.partition_point(|end| *end <= sender_prefix);
            let get_sorted_height = |index: usize| {
                let listed_index = index.checked_sub(answer_count - listed.len());
                listed_index.map_or(0, |index| listed[index].height)
            };
            let height = get_sorted_height(honest_threshold - 1);
            if height > get_sorted_height(answer_count - honest_threshold)
                && !has_later_transfer(sender_prefix)
            {
                combined.end_prefix = sender_prefix;
            } else if height > 0 {
                combined.sender_summaries.push(SenderSummary {
                    sender_prefix,
                    height,
                });
            }
        }
        (combined.end_prefix > combined.query.first_prefix).then_some(combined)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    fn create_page(
        heights: impl IntoIterator<Item = (u64, u64)>,
        end_prefix: u64,
    ) -> SenderSummaryPage {
        let sender_summaries = (heights.into_iter())
            .filter(|(prefix, _)| *prefix < end_prefix)
            .map(|(sender_prefix, height)| SenderSummary {
                sender_prefix,
                height,
            });
        SenderSummaryPage {
            query: SenderSummaryQuery {
                heights: 1..9,
                first_prefix: 0,
            },
            sender_summaries: sender_summaries.collect(),
            end_prefix,
            timestamps_ms: Vec::new(),
        }
    }

    #[test]
    fn timestamp_needs_equal_answers_from_more_members_than_can_lie() {
        let pages = [[5, 6, 0], [5, 9, 7], [0, 6, 8]].map(|timestamps_ms| SenderSummaryPage {
            query: SenderSummaryQuery::iter_timestamp_queries(1..4)
                .next()
                .unwrap(),
            timestamps_ms: timestamps_ms.into(),
            ..create_page([], SENDER_PREFIX_END)
        });
        assert!(pages.iter().all(SenderSummaryPage::is_well_formed));
        let mut combined = SenderSummaryPage::combine_timestamps(&pages.each_ref(), 2).unwrap();
        assert_eq!(combined.timestamps_ms, [5, 6, 0]);
        combined.timestamps_ms.pop();
        assert!(!combined.is_well_formed());
    }

    #[test]
    fn page_with_a_repeated_or_foreign_sender_summary_is_malformed() {
        assert!(create_page([(1, 2), (2, 8)], 9).is_well_formed());
        for heights in [[(1, 2), (1, 3)], [(2, 2), (1, 3)], [(1, 2), (2, 9)]] {
            assert!(!create_page(heights, 9).is_well_formed(), "{heights:?}");
        }
    }

    #[test]
    fn two_pages_may_differ_only_in_a_sender_with_a_later_transfer() {
        let pages = [
            &create_page([(2, 3)], 9),
            &create_page([(1, 8), (2, 8), (5, 8)], 9),
        ];
        let combined = SenderSummaryPage::combine_pages(&pages, 2, |prefix| prefix < 5);
        assert_eq!(combined, Some(create_page([(1, 8), (2, 8)], 5)));
    }

    proptest! {
        #[test]
        fn two_liars_neither_change_a_page_nor_block_three_honest_ones(
            truth in btree_map(0..6u64, 1..4u64, 0..6),
            lies in vec((btree_map(0..6u64, 1..4u64, 0..6), 1..8u64), 0..=2),
            honest_count in 0..=4usize,
        ) {
            let mut pages = vec![create_page(truth.clone(), 6); honest_count];
            pages.extend(lies.into_iter().map(|(heights, end)| create_page(heights, end)));
            // The odd senders have later transfers, so only their heights may rise.
            if let Some(page) = SenderSummaryPage::combine_pages(&Vec::from_iter(&pages), 3, |prefix| prefix % 2 == 1) {
                for prefix in 0..page.end_prefix {
                    let sender_summary = page.sender_summaries.iter().find(|it| it.sender_prefix == prefix);
                    let (actual, expected) = (sender_summary.map(|it| &it.height), truth.get(&prefix));
                    prop_assert!(actual == expected || (actual > expected && prefix % 2 == 1));
                }
            }
            let combined = SenderSummaryPage::combine_pages(&Vec::from_iter(&pages), 3, |_| false);
            let end_prefix = combined.as_ref().map(|page| page.end_prefix);
            prop_assert_eq!(combined, end_prefix.map(|end| create_page(truth, end)));
            prop_assert!(honest_count < 3 || end_prefix == Some(6));
        }
    }
}
