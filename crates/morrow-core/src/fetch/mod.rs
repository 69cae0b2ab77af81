//! Requests for missing data. Up to f peers may claim to hold it and never answer, so `sources`
//! ranks peers by their earlier answers, and `fetcher` asks further ones when an answer is overdue.

mod fetcher;
mod sources;

pub(crate) use self::fetcher::Fetcher;
pub(crate) use self::sources::{SAMPLE_COUNT, Sources, list_reachable_peers};
