//! Checks a configuration without starting a validator.

use anyhow::{Result, ensure};

use crate::Setup;
use crate::api::Authenticator;
use crate::descriptors::reserve_descriptors;

/// Checks what [`Setup::load`] does not: the certificates, the limit on open files, and that every
/// key file loads and can be erased. It binds no port and does not open the data directory, so the
/// validator may be running.
pub fn check_setup(setup: &Setup) -> Result<()> {
    reserve_descriptors(setup.keyring.roster.count_validators())?;
    setup.keyring.check_files()?;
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
