//! Parses query strings.

use std::collections::HashSet;
use std::num::NonZeroU64;
use std::sync::Arc;

use morrow_client::FollowConfig;
use morrow_crypto::PublicKey;
use morrow_types::{Address, Height};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::ApiError;
use crate::error::ErrorCode::InvalidRequest;
use crate::request::parse_field;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BlockQuery {
    from_height: NonZeroU64,
    to_height: Option<NonZeroU64>,
    accounts: Option<String>,
}

/// `expected` describes the parameters, for the error message.
pub(crate) fn parse_query<T: DeserializeOwned>(query: &str, expected: &str) -> Result<T, ApiError> {
    serde_urlencoded::from_str(query)
        .map_err(|error| InvalidRequest.with_message(format_args!("expected {expected}: {error}")))
}

/// Parses the query string of a block stream into its heights and its accounts.
pub fn parse_block_query(query: &str) -> Result<(FollowConfig, Arc<HashSet<PublicKey>>), ApiError> {
    let query: BlockQuery = parse_query(
        query,
        "from_height and optionally to_height, both at least 1, and accounts",
    )?;
    if query
        .to_height
        .is_some_and(|height| height < query.from_height)
    {
        return Err(InvalidRequest.with_message("to_height is below from_height"));
    }
    let config = FollowConfig {
        to_height: query.to_height.map(|height| Height(height.get())),
        ..FollowConfig::new(Height(query.from_height.get()))
    };
    let accounts = (query.accounts.iter().flat_map(|list| list.split(',')))
        .map(|text| parse_field("accounts", text).map(|Address(key)| key));
    Ok((config, Arc::new(accounts.collect::<Result<_, _>>()?)))
}
