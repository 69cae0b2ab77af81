//! Checks a configuration without starting a validator.

use anyhow::{Context, Result, ensure};
use morrow_types::KeyOrigin;

use crate::api::Authenticator;
use crate::descriptors::reserve_validator_descriptors;
use crate::storage::check_id_space;
use crate::timeline::check_timeline_file;
use crate::{Config, OpenArchive, RemoteStore, Setup};

/// Checks what [`Setup::load`] does not: the API clients, the listeners, the timeline file, the limit
/// on open files, and that every key file loads and can be erased. It binds no port and does not
/// open the data directory, so the validator may be running.
pub fn check_setup(setup: &Setup) -> Result<()> {
    check_voting_setup(setup)?;
    setup.keyring.check_erasability()
}

/// Like [`check_setup`], and accepts a key directory in which no key could be replaced.
pub(crate) fn check_voting_setup(setup: &Setup) -> Result<()> {
    reserve_validator_descriptors(&setup.config.api, setup.keyring.roster.count_validators())?;
    setup.keyring.check_files()?;
    check_id_space(&setup.config)?;
    check_listeners(&setup.config)?;
    check_retention_choice(setup)?;
    if let Some(archive) = &setup.config.archive {
        // Only a start may create a missing key.
        match archive
            .key_file
            .as_ref()
            .map_or(Ok(false), |it| it.try_exists())?
        {
            true => drop(OpenArchive::open(
                archive,
                &setup.genesis,
                setup.config.sealing.as_ref(),
            )?),
            false => drop(RemoteStore::new(&archive.url)?),
        }
    }
    if let Some(path) = &setup.config.timeline_file {
        check_timeline_file(path, &setup.config.data_directory)
            .with_context(|| format!("cannot create timeline_file {}", path.display()))?;
    }
    // Every removal replaces the shares, so the key files show it without the data directory.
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

/// Fails if a new installation has no retention period, because neither default is safe: one fills
/// the disk, and the other deletes history. A configuration of an earlier release only warns.
pub(crate) fn check_retention_choice(setup: &Setup) -> Result<()> {
    const PROBLEM: &str = "retention_hours is not set; set it at the top of config.toml to the hours for which blocks are kept, or to inf to keep all, at up to 385 GB a day for 20,000 transfers a second";
    if setup.config.retention_hours.is_none() && setup.genesis.key_origin != KeyOrigin::Dealer {
        ensure!(!setup.config.require_retention, PROBLEM);
        tracing::warn!("{PROBLEM}");
    }
    Ok(())
}

fn check_listeners(config: &Config) -> Result<()> {
    let listeners = [
        ("peer", config.peer.listen),
        ("api", config.api.listen),
        ("http", config.http.listen),
    ];
    for (name, address) in listeners.iter().filter(|(_, address)| address.port() != 0) {
        for (other_name, other) in listeners.iter().filter(|(other, _)| other != name) {
            let includes_host = address.ip() == other.ip()
                || (address.ip().is_unspecified() && address.is_ipv4() == other.is_ipv4());
            ensure!(
                address.port() != other.port() || !includes_host,
                "{name}.listen is {address}, which conflicts with {other_name}.listen {other}"
            );
        }
    }
    Ok(())
}
