//! `config.toml`: the settings of one validator. Protocol parameters are in genesis.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use morrow_core::Ticket;
use morrow_keys::{KeyDirectory, SealingConfig};
use morrow_types::{Change, MemberId, read_text_file};
use serde::{Deserialize, Serialize};

use crate::ArchiveConfig;

const ID_DIRECTORY_NAME: &str = "id-directory";
const MAX_THREAD_COUNT: usize = 256;
const MAX_OUTAGE_SECONDS: u32 = 86_400;
const MILLISECONDS_PER_HOUR: f64 = 3_600_000.0;

/// The settings of one validator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's genesis file.
    pub genesis: PathBuf,
    /// The validator's keys of epoch 0. Its directory holds all later keys, and must be writable.
    pub key_file: PathBuf,
    /// The vote log and the blocks.
    pub data_directory: PathBuf,
    /// Records the data directory's id and the serial of the last vote. It must exist, be writable and
    /// persist, and no restore of the data may include it. The default is `id-directory` beside the
    /// configuration file if that exists, and otherwise the directory of `key_file`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id_directory: Option<PathBuf>,
    /// Holds `protocol-N/morrow` for each later protocol. The default is `/usr/local/lib/morrow`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub releases_directory: Option<PathBuf>,
    /// Blocks older than this are deleted. With `inf` or without it, nothing is deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention_hours: Option<f64>,
    /// Whether a start needs `retention_hours`. The ceremony sets it for each new installation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub require_retention: bool,
    /// After a stop that is longer than this, the validator waits for `morrow confirm-time`. The
    /// default and the maximum are a day, and a value below the step budget counts as that budget.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_outage_seconds: Option<u32>,
    /// The threads that verify transfers. The default is one per core, up to 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worker_threads: Option<NonZeroUsize>,
    /// Where to record the stage times of views and own batches. Without it, none are recorded,
    /// because only `bench explain` reads them. Set it to find the cause of slow receipts; see
    /// journal/timeline.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeline_file: Option<PathBuf>,
    /// The program and arguments that back up the key directory. The validator runs it once it has a
    /// new share, and is ready for the change only after it succeeds. It runs it again after an erasure.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub backup_command: Vec<String>,
    /// The gRPC API for clients.
    pub api: ApiConfig,
    /// Health checks, metrics and the status page.
    pub http: HttpConfig,
    /// The connections between validators.
    pub peer: PeerConfig,
    /// The commands that encrypt key files. Without it, new key files are plaintext.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sealing: Option<SealingConfig>,
    /// The object store that keeps all blocks. With it, retention prunes only what it has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveConfig>,
    /// Limits on clients, peers and the disk.
    #[serde(default, skip_serializing_if = "Limits::is_default")]
    pub limits: Limits,
}

/// The `[peer]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    /// Where other validators connect.
    pub listen: SocketAddr,
    /// `HOST:PORT` of every member, by id. An empty entry and the validator's own are not dialed.
    pub addresses: Vec<String>,
}

/// The `[api]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    /// Where clients connect.
    pub listen: SocketAddr,
    /// Without `tls`: the local users that may connect, besides the validator's own and root.
    /// Without it, a development network admits every user, and one from the ceremony no other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allowed_user_ids: Option<Vec<u32>>,
    /// Required unless `listen` is a loopback address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<ApiTlsConfig>,
}

impl ApiConfig {
    /// Fails if the validator of `own_id` refuses a client in the epoch of `change`, only because
    /// that client's member is unknown.
    pub fn check_client_members(&self, change: &Change, own_id: MemberId) -> Result<()> {
        let paths = Vec::from_iter(
            self.tls
                .iter()
                .flat_map(ApiTlsConfig::list_unassigned_clients),
        );
        ensure!(
            paths.is_empty() || !change.has_departures(),
            "{paths:?} may belong to a member that has left by epoch {}, and would be refused. Name the member of each in api.tls.client_members, with id {own_id} for this bank's own clients, and send the validator SIGHUP",
            change.epoch
        );
        Ok(())
    }
}

/// The `[api.tls]` table. All files are PEM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiTlsConfig {
    /// The validator's certificate chain.
    pub certificate: PathBuf,
    /// The private key of `certificate`.
    pub private_key: PathBuf,
    /// A file for each admitted client, with the certificates that it may use.
    pub clients: Vec<PathBuf>,
    /// The member that operates a client, by that client's file. Its access ends when it leaves.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub client_members: BTreeMap<PathBuf, MemberId>,
}

impl ApiTlsConfig {
    /// Returns the clients that `client_members` omits. Any member's removal ends their access.
    pub(crate) fn list_unassigned_clients(&self) -> Vec<&PathBuf> {
        (self.clients.iter())
            .filter(|path| !self.client_members.contains_key(*path))
            .collect()
    }
}

/// The `[http]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpConfig {
    /// Where operators connect. There is no authentication.
    pub listen: SocketAddr,
}

/// The `[limits]` table. Without TLS, all connections count as one client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Open connections per client.
    pub client_connections: NonZeroU32,
    /// Open calls per client.
    pub client_streams: NonZeroU32,
    /// The memory of one client's submissions that await a result.
    pub client_pending_mib: NonZeroU32,
    /// The memory of one client's connections, calls, messages and pending submissions.
    pub client_memory_mib: NonZeroU32,
    /// The same for all clients together. Half of it is reserved for them in equal shares.
    pub api_memory_mib: NonZeroU32,
    /// The time in which a client must finish a request message, read a result or answer a ping.
    pub client_timeout_seconds: NonZeroU32,
    /// Storage lookups per second and client.
    pub client_lookups_per_second: NonZeroU32,
    /// The rate at which blocks are read from disk for all clients.
    pub client_block_mib_per_second: NonZeroU32,
    /// The rate at which blocks are read from disk for all peers. The data budget limits it too.
    pub peer_block_mib_per_second: NonZeroU32,
    /// The rate at which stored blocks are checked for damage. 0 turns the check off.
    pub scrub_mib_per_second: u32,
    /// The validator warns below this much free space. The default is 10% of the volume.
    pub disk_warning_mib: Option<u32>,
    /// The validator stops below this much free space. The default is at most 256 MiB.
    pub disk_stop_mib: Option<u32>,
}

impl Default for Limits {
    fn default() -> Self {
        let limit = |value| NonZeroU32::new(value).expect("every default is positive");
        Self {
            client_connections: limit(2_048),
            client_streams: limit(16_384),
            client_pending_mib: limit(128),
            client_memory_mib: limit(768),
            api_memory_mib: limit(1_536),
            client_timeout_seconds: limit(30),
            client_lookups_per_second: limit(20_000),
            client_block_mib_per_second: limit(512),
            peer_block_mib_per_second: limit(1024),
            scrub_mib_per_second: 8,
            disk_warning_mib: None,
            disk_stop_mib: None,
        }
    }
}

impl Limits {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Config {
    /// Returns the settings of the directory of `key_file`.
    pub fn to_key_directory(&self) -> KeyDirectory {
        KeyDirectory::new(
            self.key_file.clone(),
            self.sealing.clone(),
            self.genesis.clone(),
        )
    }

    /// Returns `id_directory`, or else the directory of `key_file`.
    pub(crate) fn get_id_directory(&self) -> Result<PathBuf> {
        let key_directory = self.to_key_directory().get_path()?;
        Ok(self.id_directory.clone().unwrap_or(key_directory))
    }

    /// Reads and validates the file at `path`. Relative paths in it start at its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config = Self::parse(&read_text_file(path)?)
            .with_context(|| format!("invalid configuration in {}", path.display()))?;
        // Releases up to 0.5.0 refuse the setting, and can share this file until an upgrade's handover.
        if config.id_directory.is_none()
            && path
                .with_file_name(ID_DIRECTORY_NAME)
                .symlink_metadata()
                .is_ok()
        {
            config.id_directory = Some(ID_DIRECTORY_NAME.into());
        }
        config.resolve_paths(path.parent().unwrap_or(Path::new("")));
        Ok(config)
    }

    /// Returns the text of the file.
    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string_pretty(self)?)
    }

    /// Returns the retention period in milliseconds.
    pub fn get_retention_ms(&self) -> Option<u64> {
        let hours = self.retention_hours.filter(|hours| hours.is_finite())?;
        Some((hours * MILLISECONDS_PER_HOUR) as u64)
    }

    /// Checks everything that does not depend on another file.
    pub fn validate(&self) -> Result<()> {
        if let Some(hours) = self.retention_hours {
            ensure!(hours > 0.0, "retention_hours is {hours}, expected above 0");
        }
        if let Some(seconds) = self.max_outage_seconds {
            ensure!(
                seconds <= MAX_OUTAGE_SECONDS,
                "max_outage_seconds is {seconds}, expected at most {MAX_OUTAGE_SECONDS}"
            );
        }
        ensure!(
            self.api.tls.is_some() || self.api.listen.ip().is_loopback(),
            "api.listen is {}, which is not a loopback address, so [api.tls] is required",
            self.api.listen
        );
        if let Some(tls) = &self.api.tls {
            ensure!(
                self.api.allowed_user_ids.is_none(),
                "api.allowed_user_ids has no effect with [api.tls]; remove one of them"
            );
            // An error here would make the reload fail that removes a client, and so keep it admitted.
            for path in tls
                .client_members
                .keys()
                .filter(|path| !tls.clients.contains(path))
            {
                tracing::warn!(
                    "api.tls.client_members names {}, which is not in api.tls.clients",
                    path.display()
                );
            }
            let (count, max_count) = (tls.clients.len(), Ticket::MAX_LISTED_CLIENT_COUNT);
            ensure!(
                (1..=max_count).contains(&count),
                "api.tls.clients has {count} entries, expected 1 to {max_count}"
            );
        }
        ensure!(
            (self.archive.iter()).all(|it| it.key_file.is_none() || it.signer.is_none()),
            "archive.key_file has no effect with archive.signer; remove one of them"
        );
        let thread_count = self.worker_threads.map_or(1, NonZeroUsize::get);
        ensure!(
            thread_count <= MAX_THREAD_COUNT,
            "worker_threads is {thread_count}, above the limit of {MAX_THREAD_COUNT}"
        );
        for (index, address) in self.peer.addresses.iter().enumerate() {
            let is_valid = address
                .rsplit_once(':')
                .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
            ensure!(
                is_valid || address.is_empty(),
                "peer.addresses[{index}] is {address:?}, expected HOST:PORT"
            );
        }
        Ok(())
    }

    pub(crate) fn check_address_count(&self, validator_count: usize) -> Result<()> {
        let address_count = self.peer.addresses.len();
        ensure!(
            address_count >= validator_count,
            "peer.addresses has {address_count} entries, but genesis has {validator_count} validators"
        );
        Ok(())
    }

    fn parse(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text)?;
        config.validate()?;
        Ok(config)
    }

    pub(crate) fn resolve_paths(&mut self, directory: &Path) {
        if let Some(archive) = self.archive.as_mut().filter(|it| it.signer.is_none()) {
            let default = self.key_file.with_file_name("archive.key");
            archive.key_file = Some(directory.join(archive.key_file.as_ref().unwrap_or(&default)));
        }
        let mut paths = vec![
            &mut self.genesis,
            &mut self.key_file,
            &mut self.data_directory,
        ];
        paths.extend(&mut self.timeline_file);
        paths.extend(&mut self.releases_directory);
        paths.extend(&mut self.id_directory);
        if let Some(tls) = &mut self.api.tls {
            paths.extend([&mut tls.certificate, &mut tls.private_key]);
            paths.extend(&mut tls.clients);
            let members = tls.client_members.iter();
            tls.client_members = members
                .map(|(path, member)| (directory.join(path), *member))
                .collect();
        }
        for path in paths {
            *path = directory.join(&path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = r#"
genesis = "../genesis.json"
key_file = "validator.key"
data_directory = "/var/lib/morrow"
[api]
listen = "127.0.0.1:7001"
[http]
listen = "127.0.0.1:7002"
[peer]
listen = "0.0.0.0:7000"
addresses = ["bank.example:7000", "[::1]:7003"]
"#;

    fn get_error(text: &str) -> String {
        format!("{:#}", Config::parse(text).unwrap_err())
    }

    #[test]
    fn load_resolves_relative_paths_and_accepts_windows_text() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("config.toml");
        std::fs::write(&path, format!("\u{feff}{}", TEXT.replace('\n', "\r\n"))).unwrap();
        let config = Config::load(&path).unwrap();
        assert_eq!(config.key_file, directory.path().join("validator.key"));
        assert_eq!(config.data_directory, Path::new("/var/lib/morrow"));
        assert_eq!(Config::parse(&config.to_toml().unwrap()).unwrap(), config);
    }

    #[test]
    fn parse_names_the_invalid_setting() {
        assert!(get_error(&format!("{TEXT}[limits]\nclient_stream = 1")).contains("client_stream"));
        assert!(get_error(&format!("retention_hours = 0{TEXT}")).contains("retention_hours"));
        assert!(get_error(&TEXT.replace("example:7000", "example")).contains("addresses[0]"));
        assert!(get_error(&TEXT.replace("127.0.0.1:7001", "0.0.0.0:7001")).contains("[api.tls]"));
    }
}
