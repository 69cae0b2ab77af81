//! Finds two new rows of one file that resemble each other. The record would refuse the second only
//! after the first was sent.

use std::hash::{BuildHasher, RandomState};

use rayon::prelude::*;

use crate::Order;
use crate::similarity::{Similarity, confirm_match};

#[derive(Clone, Copy, PartialEq, Hash)]
enum KeyKind {
    /// The normalized text of another reference.
    Rewriting,
    /// A key that another reference may search for.
    Stored,
}

/// Returns two of `orders` of which one may be a spreadsheet's rewriting of the other, unless both
/// are confirmed as further payments.
pub fn find_similar_pair<'a>(orders: &[&'a Order]) -> Option<[&'a Order; 2]> {
    let hasher = RandomState::new();
    let hash_key = |order: &Order, kind: KeyKind, key: &str| {
        let payment = &order.payment;
        hasher.hash_one((
            payment.receiver.0,
            payment.amount,
            payment.currency,
            kind,
            key,
        ))
    };
    let list_keys = |(index, order): (usize, &&Order)| {
        let similarity = Similarity::new(&order.reference);
        let rewritings = (similarity.rewritings.iter()).map(|key| (KeyKind::Rewriting, key));
        let keys = rewritings.chain(
            similarity
                .stored_keys
                .iter()
                .map(|key| (KeyKind::Stored, key)),
        );
        Vec::from_iter(keys.map(|(kind, key)| (hash_key(order, kind, key), index)))
    };
    let mut keys: Vec<_> = orders
        .par_iter()
        .enumerate()
        .flat_map_iter(list_keys)
        .collect();
    if keys.is_empty() {
        return None;
    }
    keys.par_sort_unstable();
    orders.par_iter().find_map_first(|&order| {
        let find_other = |kind, key: &str| {
            let hash = hash_key(order, kind, key);
            let candidates = keys[keys.partition_point(|it| it.0 < hash)..].iter();
            let mut others = candidates
                .take_while(|it| it.0 == hash)
                .map(|it| orders[it.1]);
            others.find(|other| {
                other.reference != order.reference
                    && !(other.is_repeat_allowed && order.is_repeat_allowed)
                    && (kind == KeyKind::Rewriting
                        || confirm_match(key, &other.reference, &order.reference))
            })
        };
        let other = find_other(KeyKind::Rewriting, &order.reference.normalize()).or_else(|| {
            let search_keys = Similarity::new(&order.reference).search_keys;
            search_keys
                .iter()
                .find_map(|key| find_other(KeyKind::Stored, key))
        })?;
        Some([order, other])
    })
}
