//! Every validator's latest accusation of every proposer, and the two thresholds on them.
//!
//! This is Bracha's reliable broadcast, applied to a view number that only rises. For one proposer:
//!
//! - The (f + 1)-th highest view is *supported*: an honest validator holds that view or a higher
//!   one. Every validator adopts it as its own accusation.
//! - The (2f + 1)-th highest view is *effective*: f + 1 honest validators have sent that view or a
//!   higher one. So every honest validator will adopt it, and it will be effective everywhere.
//!
//! f hostile validators reach neither threshold, and honest messages alone keep a view effective.

use morrow_types::{Accusation, ValidatorIndex, View, get_fault_count};

/// Stands for "no accusation". No turn has this view.
pub(super) const NO_VIEW: View = View(0);

pub(super) struct AccusationTable {
    fault_count: usize,
    /// By proposer and then by sender, the view in the sender's latest message.
    views: Vec<Vec<View>>,
    /// The transpose of `views`. A message changes few entries, and finding those in `views` would
    /// take a cache miss for each proposer.
    views_by_sender: Vec<Vec<View>>,
    effective: EffectiveAccusations,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) struct EffectiveAccusations {
    /// By proposer.
    views: Vec<View>,
    /// The (f + 1)-th highest effective accusation, so at most f are above it.
    pub cutoff: Accusation,
}

impl EffectiveAccusations {
    pub fn get_accusation(&self, proposer: ValidatorIndex) -> Accusation {
        let view = self.views[proposer.as_usize()];
        Accusation { view, proposer }
    }
}

/// The result of replacing one sender's accusations.
#[derive(Default)]
pub(super) struct TableUpdate {
    /// The supported accusation of each proposer whose entry has changed.
    pub supported: Vec<Accusation>,
    /// The effective accusations that have changed.
    pub effective: Vec<Accusation>,
}

impl AccusationTable {
    pub fn new(validator_count: usize) -> Self {
        Self {
            fault_count: get_fault_count(validator_count),
            views: vec![vec![NO_VIEW; validator_count]; validator_count],
            views_by_sender: vec![vec![NO_VIEW; validator_count]; validator_count],
            effective: EffectiveAccusations {
                views: vec![NO_VIEW; validator_count],
                cutoff: Accusation::default(),
            },
        }
    }

    pub fn get_effective(&self) -> &EffectiveAccusations {
        &self.effective
    }

    pub fn iter_sent(&self, sender: ValidatorIndex) -> impl Iterator<Item = Accusation> {
        iter_accusations(self.views_by_sender[sender.as_usize()].iter().copied())
    }

    pub fn get_highest_view(&self) -> View {
        self.views
            .iter()
            .flatten()
            .copied()
            .fold(NO_VIEW, View::max)
    }

    /// Replaces all accusations of `sender`. That withdraws those which it forgot in a restart,
    /// and which some validators may never have received.
    pub fn replace_accusations(
        &mut self,
        sender: ValidatorIndex,
        accusations: &[Accusation],
    ) -> TableUpdate {
        let (mut update, mut remaining) = (TableUpdate::default(), accusations.iter().peekable());
        let sent_views = self.views_by_sender[sender.as_usize()].iter_mut();
        for (sent_view, proposer) in sent_views.zip((0..).map(ValidatorIndex)) {
            let accusation = remaining.next_if(|accusation| accusation.proposer == proposer);
            let view = accusation.map_or(NO_VIEW, |accusation| accusation.view);
            if std::mem::replace(sent_view, view) == view {
                continue;
            }
            let views = &mut self.views[proposer.as_usize()];
            views[sender.as_usize()] = view;
            let mut views = views.clone();
            let view = select_highest(&mut views, self.fault_count);
            update.supported.push(Accusation { view, proposer });
            let view = select_highest(&mut views, 2 * self.fault_count);
            if std::mem::replace(&mut self.effective.views[proposer.as_usize()], view) != view {
                update.effective.push(Accusation { view, proposer });
            }
        }
        assert!(
            remaining.next().is_none(),
            "the caller has checked that the proposers are members and ascend"
        );
        if !update.effective.is_empty() {
            let mut effective =
                Vec::from_iter(iter_accusations(self.effective.views.iter().copied()));
            self.effective.cutoff = select_highest(&mut effective, self.fault_count);
        }
        update
    }
}

/// Pairs `views`, which are in proposer order, with their proposers.
pub(super) fn iter_accusations(
    views: impl Iterator<Item = View>,
) -> impl Iterator<Item = Accusation> {
    (views.zip((0..).map(ValidatorIndex))).map(|(view, proposer)| Accusation { view, proposer })
}

/// Returns the element that has `index` when `values` are in descending order.
fn select_highest<T: Copy + Ord>(values: &mut [T], index: usize) -> T {
    let (_, value, _) = values.select_nth_unstable_by(index, |left, right| right.cmp(left));
    *value
}
