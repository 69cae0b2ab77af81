//! The files of a network directory, as `init` and the key ceremony write them.
//!
//! ```text
//! genesis.json
//! nodes.json                 the API addresses, for clients
//! client/                    development client credentials, only with a hosts file
//! validator-I/config.toml
//! validator-I/validator.key
//! validator-I/data/
//! ```

mod credentials;
mod hosts;
mod joiner;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use morrow_api::{NODES_FILE_NAME, Node, NodeList};
use morrow_keys::{GENESIS_SHARE_LABEL, ValidatorKeys, create_public_file};
use morrow_storage::create_directory;
use morrow_types::{Genesis, ValidatorIndex};

pub use self::hosts::{Host, read_hosts_file};
pub use self::joiner::write_development_joiner;
use crate::config::{ApiConfig, Config, HttpConfig, Limits, PeerConfig};
use crate::{ArchiveConfig, ArchiveUrl, storage};

/// The name of the genesis file in a network directory.
pub const GENESIS_FILE_NAME: &str = "genesis.json";
/// The name of the configuration file in a validator's directory.
pub const CONFIG_FILE_NAME: &str = "config.toml";

const PORTS_PER_VALIDATOR: usize = 3;
const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// The three listeners of a validator, by their offset from its first port.
#[derive(Clone, Copy)]
enum Listener {
    Peer = 0,
    Api = 1,
    Http = 2,
}

/// Returns the directory of validator `index` in a network directory.
pub fn get_validator_directory(network_directory: &Path, index: usize) -> PathBuf {
    network_directory.join(format!("validator-{index}"))
}

/// Writes `config`, the key file and an initialized data directory. Relative paths in `config`
/// start at `directory`, which only its owner can enter. The genesis file is not written.
/// Fails if any of the files exists.
///
/// Call it only before the validator's first vote: the new vote log states that it cast none.
pub fn write_validator_directory(
    directory: &Path,
    genesis: &Genesis,
    config: &Config,
    keys: &ValidatorKeys,
) -> Result<()> {
    config.validate()?;
    let index = keys.find_index(genesis)?;
    create_directory(&std::path::absolute(directory)?.with_file_name(""), 0o777)?;
    create_directory(directory, 0o700)?;
    let key_path = directory.join(&config.key_file);
    keys.save(&key_path, config.sealing.as_ref(), GENESIS_SHARE_LABEL)?;
    let data_directory = directory.join(&config.data_directory);
    storage::initialize(&data_directory, &genesis.to_network(), index)?;
    create_public_file(&directory.join(CONFIG_FILE_NAME), config.to_toml()?)
}

/// The addresses of a network in which validator I uses three ports from `base_port + 3 I`.
#[derive(Clone, Debug)]
pub struct NetworkLayout {
    base_port: u16,
    hosts: Vec<Host>,
    has_api_tls: bool,
    archive_url: Option<ArchiveUrl>,
}

impl NetworkLayout {
    /// Without `hosts` everything is on loopback. With it, the API uses mutual TLS.
    pub fn new(validator_count: usize, base_port: u16, hosts: Option<Vec<Host>>) -> Result<Self> {
        let last_port = usize::from(base_port) + PORTS_PER_VALIDATOR * validator_count - 1;
        ensure!(
            base_port > 0 && last_port <= usize::from(u16::MAX),
            "{validator_count} validators need ports {base_port} to {last_port}, expected 1 to 65535"
        );
        let has_api_tls = hosts.is_some();
        let hosts = hosts.unwrap_or_else(|| vec![Host::Address(LOOPBACK); validator_count]);
        ensure!(
            hosts.len() == validator_count,
            "the hosts file lists {} hosts, expected one for each of {validator_count} validators",
            hosts.len()
        );
        Ok(Self {
            base_port,
            hosts,
            has_api_tls,
            archive_url: None,
        })
    }

    /// Gives each validator a prefix of its own below `archive_url`.
    pub fn with_archive_url(self, archive_url: Option<ArchiveUrl>) -> Self {
        Self {
            archive_url,
            ..self
        }
    }

    /// Returns the configuration of validator `index`, for use in its own subdirectory.
    pub fn create_config(&self, index: usize) -> Config {
        let listen_ip = self.hosts[index].get_listen_ip();
        let get_address = |ip, listener| SocketAddr::new(ip, self.get_port(index, listener));
        let peer_indexes = 0..self.hosts.len();
        Config {
            genesis: Path::new("..").join(GENESIS_FILE_NAME),
            key_file: "validator.key".into(),
            releases_directory: None,
            data_directory: "data".into(),
            id_directory: None,
            retention_hours: None,
            require_retention: false,
            max_outage_seconds: None,
            worker_threads: None,
            timeline_file: None,
            backup_command: Vec::new(),
            api: ApiConfig {
                listen: get_address(listen_ip, Listener::Api),
                allowed_user_ids: None,
                tls: self
                    .has_api_tls
                    .then(|| credentials::create_server_config(index)),
            },
            http: HttpConfig {
                listen: get_address(LOOPBACK, Listener::Http),
            },
            peer: PeerConfig {
                listen: get_address(listen_ip, Listener::Peer),
                addresses: peer_indexes
                    .map(|peer| self.format_address(peer, Listener::Peer))
                    .collect(),
            },
            sealing: None,
            archive: (self.archive_url.as_ref())
                .map(|url| ArchiveConfig::new(url.join(&format!("validator-{index}")))),
            limits: Limits::default(),
        }
    }

    /// Fails if `directory` holds any file that [`Self::write_network`] would write.
    pub fn check_unused(&self, directory: &Path) -> Result<()> {
        let mut names = vec![GENESIS_FILE_NAME, NODES_FILE_NAME];
        names.extend(self.has_api_tls.then_some(credentials::CLIENT_DIRECTORY));
        let validators = (0..self.hosts.len()).map(|i| get_validator_directory(directory, i));
        let shared = names.into_iter().map(|name| directory.join(name));
        for path in shared.chain(validators) {
            ensure!(
                !path.exists(),
                "{} already exists, and nothing is overwritten; choose another directory",
                path.display()
            );
        }
        Ok(())
    }

    /// Writes a whole network from the keys of every validator, by index.
    pub fn write_network(
        &self,
        directory: &Path,
        genesis: &Genesis,
        keys: impl IntoIterator<Item = ValidatorKeys>,
    ) -> Result<()> {
        self.check_unused(directory)?;
        for (index, keys) in keys.into_iter().enumerate() {
            let validator_directory = get_validator_directory(directory, index);
            let config = self.create_config(index);
            write_validator_directory(&validator_directory, genesis, &config, &keys)?;
        }
        self.write_client_files(directory)?;
        // Written last, so that its presence marks a complete directory.
        create_public_file(&directory.join(GENESIS_FILE_NAME), genesis.to_json())
    }

    /// Writes `nodes.json` and, with hosts, development TLS credentials for the API of every
    /// validator and for one client. It also creates the directories of `file` archives.
    pub fn write_client_files(&self, directory: &Path) -> Result<()> {
        if self.has_api_tls {
            credentials::write_credentials(directory, &self.hosts)
                .context("cannot create the development TLS credentials")?;
        }
        let archives = (0..self.hosts.len()).filter_map(|index| self.create_config(index).archive);
        for directory in archives.filter_map(|it| it.url.to_directory()) {
            create_directory(&directory, 0o700)?;
        }
        let nodes = (0..self.hosts.len()).map(|index| self.create_node(index));
        let text = serde_json::to_string_pretty(&NodeList::new(nodes.collect()))? + "\n";
        create_public_file(&directory.join(NODES_FILE_NAME), text)
    }

    fn create_node(&self, index: usize) -> Node {
        let scheme = if self.has_api_tls { "https" } else { "http" };
        Node {
            index: ValidatorIndex(index as u16),
            url: format!("{scheme}://{}", self.format_address(index, Listener::Api)),
            tls: self.has_api_tls.then(credentials::get_client_paths),
        }
    }

    fn get_port(&self, index: usize, listener: Listener) -> u16 {
        self.base_port + (PORTS_PER_VALIDATOR * index) as u16 + listener as u16
    }

    fn format_address(&self, index: usize, listener: Listener) -> String {
        self.hosts[index].format_with_port(self.get_port(index, listener))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remote_hosts_get_reachable_listeners_and_tls() {
        let hosts = ["bank.example", "2001:db8::1", "192.0.2.1", "localhost"];
        let hosts = hosts.map(|host| host.parse().unwrap()).to_vec();
        let layout = NetworkLayout::new(4, 7000, Some(hosts)).unwrap();
        let configs = [0, 1, 2, 3].map(|index| layout.create_config(index));
        let listeners = configs.each_ref().map(|c| c.peer.listen.to_string());
        let expected = [
            "0.0.0.0:7000",
            "[::]:7003",
            "0.0.0.0:7006",
            "127.0.0.1:7009",
        ];
        assert_eq!(listeners, expected);
        assert_eq!(configs[0].peer.addresses[1], "[2001:db8::1]:7003");
        assert_eq!(configs[1].http.listen.to_string(), "127.0.0.1:7005");
        assert!(configs.iter().all(|config| config.api.tls.is_some()));
    }

    #[test]
    fn new_refuses_ports_out_of_range() {
        assert!(NetworkLayout::new(4, 65524, None).is_ok());
        assert!(NetworkLayout::new(4, 65525, None).is_err());
        assert!(NetworkLayout::new(4, 0, None).is_err());
    }
}
