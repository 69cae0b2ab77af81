//! The first `config.toml` of a founder or a joiner.

use anyhow::{Context, Result};
use morrow_node::{Config, GENESIS_FILE_NAME, Host, NetworkLayout};

use crate::InvalidArgument;

/// Splits `HOST:PORT`, and checks that the validator's three ports exist.
pub fn parse_address(address: &str) -> Result<(Host, u16), InvalidArgument> {
    let parse = || {
        let (host, port) = address.rsplit_once(':').context("expected HOST:PORT")?;
        let port = port
            .parse()
            .context("the port is not a number below 65536")?;
        NetworkLayout::new(1, port, None)?;
        anyhow::Ok((host.trim_matches(['[', ']']).parse()?, port))
    };
    parse().map_err(|error| InvalidArgument(format!("invalid address {address:?}: {error:#}")))
}

/// Returns a configuration with no peer addresses. Only the peer port listens beyond loopback.
pub fn create_member_config(address: &str) -> Result<Config> {
    let (host, port) = parse_address(address)?;
    let mut config = NetworkLayout::new(1, port, None)?.create_config(0);
    config.genesis = GENESIS_FILE_NAME.into();
    config.peer = (NetworkLayout::new(1, port, Some(vec![host]))?.create_config(0)).peer;
    config.peer.addresses.clear();
    config.require_retention = true;
    Ok(config)
}
