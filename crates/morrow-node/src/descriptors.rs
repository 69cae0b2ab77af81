//! Divides the limit on open files, so that no number of connections leaves storage or peers
//! without a descriptor.

use anyhow::{Result, ensure};
use morrow_service::sockets::{MAX_DESCRIPTORS, get_descriptor_limit, raise_descriptor_limit};

use crate::ApiConfig;
use crate::peer::MAX_CONCURRENT_ATTEMPTS;

/// Storage keeps under 32 files open. The rest is for polls, listeners, signals and a reload.
const FIXED_DESCRIPTORS: usize = 128;
/// Two links, a replacement for one, a name lookup, and the dial attempts.
const DESCRIPTORS_PER_PEER: usize = 4 + MAX_CONCURRENT_ATTEMPTS;
const LISTENER_COUNT: usize = 3;
/// Above the 598 connections that the peers of the largest network open at once.
pub const MAX_PENDING_CONNECTIONS: usize = 1024;
pub const MAX_TUNNELS: usize = 512;
/// Two sockets as a relay, and one for an own request.
const DESCRIPTORS_PER_TUNNEL: usize = 3;
const MIN_CLIENT_CONNECTIONS: usize = 32;
/// Half of these are guaranteed, and a gateway holds two connections.
const DESCRIPTORS_PER_CLIENT: usize = 4;

/// Raises the soft limit to the hard one. Fails if that is too low for `validator_count`.
pub fn reserve_descriptors(validator_count: usize) -> Result<()> {
    check_limit(raise_descriptor_limit()?, validator_count, 1)
}

/// Raises the soft limit to the hard one, and applies [`check_validator_client_count`].
pub fn reserve_validator_descriptors(config: &ApiConfig, validator_count: usize) -> Result<()> {
    raise_descriptor_limit()?;
    check_validator_client_count(config, validator_count)
}

/// Fails unless the limit guarantees connections to each client of `config`, and to the clients in
/// each member's record. It counts every member, so that no publication can prevent a start.
pub fn check_validator_client_count(config: &ApiConfig, validator_count: usize) -> Result<()> {
    let client_count = count_clients_with_records(config, validator_count);
    check_limit(get_descriptor_limit(), validator_count, client_count)
}

/// Like [`check_validator_client_count`], for an observer, which admits no client of a record.
pub fn check_client_count(config: &ApiConfig, validator_count: usize) -> Result<()> {
    check_limit(
        get_descriptor_limit(),
        validator_count,
        count_clients(config),
    )
}

fn count_clients_with_records(config: &ApiConfig, validator_count: usize) -> usize {
    count_clients(config) + config.tls.as_ref().map_or(0, |_| validator_count)
}

pub fn count_clients(config: &ApiConfig) -> usize {
    config.tls.as_ref().map_or(1, |tls| tls.clients.len())
}

/// Returns how many connections each listener may hold before they are authenticated.
pub fn get_max_pending_connections() -> usize {
    count_pending_connections(get_descriptor_limit())
}

/// Returns how many API connections all clients together may hold.
pub fn get_max_client_connections(validator_count: usize) -> usize {
    count_client_connections(get_descriptor_limit(), validator_count)
}

/// Returns how many tunnels this validator relays at most, and how many it requests at once.
pub fn get_max_tunnels() -> usize {
    count_tunnels(get_descriptor_limit())
}

fn count_tunnels(limit: usize) -> usize {
    (limit / 64).min(MAX_TUNNELS)
}

fn count_pending_connections(limit: usize) -> usize {
    (limit / 8 - count_tunnels(limit)).min(MAX_PENDING_CONNECTIONS)
}

fn count_client_connections(limit: usize, validator_count: usize) -> usize {
    let reserved_count = FIXED_DESCRIPTORS
        + DESCRIPTORS_PER_PEER * (validator_count - 1)
        + DESCRIPTORS_PER_TUNNEL * count_tunnels(limit);
    limit.saturating_sub(reserved_count + LISTENER_COUNT * count_pending_connections(limit))
}

/// Returns the lowest limit on open files, from `first_limit` on, that leaves enough for the clients.
pub fn find_sufficient_limit(
    first_limit: usize,
    validator_count: usize,
    client_count: usize,
) -> Option<usize> {
    let min_count = MIN_CLIENT_CONNECTIONS.max(DESCRIPTORS_PER_CLIENT * client_count);
    (first_limit..=first_limit.max(MAX_DESCRIPTORS as usize))
        .find(|limit| count_client_connections(*limit, validator_count) >= min_count)
}

fn check_limit(limit: usize, validator_count: usize, client_count: usize) -> Result<()> {
    let min_limit = find_sufficient_limit(limit, validator_count, client_count);
    ensure!(
        min_limit == Some(limit),
        "the limit on open files is {limit}, but a network of {validator_count} validators needs \
         at least {}; raise it with `ulimit -n` or LimitNOFILE (API clients: {client_count})",
        min_limit.unwrap_or(limit)
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn check_names_the_lowest_sufficient_limit() {
        assert!(check_limit(1024, 4, 1).is_ok());
        let error = check_limit(1024, 150, 1).unwrap_err().to_string();
        assert!(error.contains("at least 2159;"), "{error}");
        assert!(check_limit(2159, 150, 1).is_ok());
    }

    #[test]
    fn lowest_limit_with_tls_guarantees_connections_after_every_member_has_published() {
        let config = ApiConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            allowed_user_ids: None,
            tls: Some(crate::ApiTlsConfig {
                certificate: "api.pem".into(),
                private_key: "api.key".into(),
                clients: vec!["client.pem".into()],
                client_members: Default::default(),
            }),
        };
        let limit = find_sufficient_limit(0, 150, count_clients_with_records(&config, 150));
        assert_eq!(count_client_connections(limit.unwrap(), 150) / 2 / 151, 2);
    }

    #[test]
    fn accepted_limit_guarantees_two_connections_to_each_client() {
        for limit in 2000..4000 {
            let share = count_client_connections(limit, 150) / 2 / 150;
            assert_eq!(check_limit(limit, 150, 150).is_ok(), share >= 2);
        }
    }
}
