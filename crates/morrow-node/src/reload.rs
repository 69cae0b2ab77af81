//! Applies a changed configuration file to a running validator.

use std::sync::Arc;

use anyhow::Result;
use prometheus::IntGauge;

use crate::api::Authenticator;
use crate::descriptors::{check_validator_client_count, count_clients};
use crate::peer::PeerAddresses;
use crate::{Config, Setup};

#[derive(Clone)]
pub struct Reloader {
    pub setup: Arc<Setup>,
    pub authenticator: Authenticator,
    pub peer_addresses: PeerAddresses,
    pub has_failed: IntGauge,
}

impl Reloader {
    /// Reloads the API's certificates and clients and the peer addresses: all of them, or none if
    /// any is invalid. It reads files, and so can block.
    pub fn reload_config(&self) -> Result<()> {
        let result = self.apply_config();
        self.has_failed.set(result.is_err().into());
        result
    }

    fn apply_config(&self) -> Result<()> {
        let loaded = Config::load(&self.setup.config_path)?;
        let mut applied = self.setup.config.clone();
        applied.api.tls = loaded.api.tls.clone();
        applied.api.allowed_user_ids = loaded.api.allowed_user_ids.clone();
        applied.peer.addresses = loaded.peer.addresses.clone();
        // These settings are read from the file whenever they are used.
        applied.backup_command = loaded.backup_command.clone();
        applied.releases_directory = loaded.releases_directory.clone();
        // The listeners keep their addresses, and a public one must keep TLS.
        applied.validate()?;
        applied.check_address_count(self.setup.network.validator_count)?;
        // Members that joined since the start must not block the removal of a client.
        if count_clients(&applied.api) > count_clients(&self.setup.config.api) {
            check_validator_client_count(
                &applied.api,
                self.setup.keyring.roster.count_validators(),
            )?;
        }
        self.authenticator.reload_policy(&applied.api)?;
        self.peer_addresses.update_all(&applied.peer.addresses);
        if applied != loaded {
            tracing::warn!(
                "changes other than to api.tls, api.allowed_user_ids and peer.addresses need a restart"
            );
        }
        Ok(())
    }
}
