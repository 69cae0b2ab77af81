//! Checks a configuration without starting a validator.

use anyhow::{Result, ensure};

use crate::Setup;
use crate::api::Authenticator;
use crate::descriptors::reserve_descriptors;

/// Checks what [`Setup::load`] does not: the API clients, the limit on open files, and that every
/// key file loads and can be erased. It binds no port and does not open the data directory, so the
/// validator may be running.
pub fn check_setup(setup: &Setup) -> Result<()> {
    reserve_descriptors(setup.keyring.roster.count_validators())?;
    setup.keyring.check_files()?;
    // Every removal is a resharing, so the key files show it without the data directory.
    if let Some(configuration) = setup.keyring.get_latest_configuration() {
        (setup.config.api).check_client_members(&configuration.change, setup.keyring.member)?;
    }
    let report = Authenticator::new(setup)?.check_certificates();
    report.log_warnings();
    ensure!(
        report.is_server_valid,
        "api.tls.certificate is outside its validity period, so no client can connect"
    );
    ensure!(
        !report.is_server_authority,
        "api.tls.certificate has CA:TRUE, so no morrow command can connect"
    );
    Ok(())
}
