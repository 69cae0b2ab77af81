//! Development TLS credentials for the client API. The authority's key is discarded.

use std::path::Path;

use anyhow::Result;
use morrow_api::ClientCredentials;
use morrow_keys::{create_public_file, create_secret_file};
use morrow_types::MemberId;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use zeroize::Zeroizing;

use super::{Host, get_validator_directory};
use crate::config::ApiTlsConfig;

pub const CLIENT_DIRECTORY: &str = "client";

/// Returns the settings of validator `index`, to whose bank the development client belongs.
pub fn create_server_config(index: usize) -> ApiTlsConfig {
    let paths = get_server_paths();
    ApiTlsConfig {
        client_members: [(paths.clients[0].clone(), MemberId(index as u16))].into(),
        ..paths
    }
}

/// Returns the paths relative to a validator's directory.
fn get_server_paths() -> ApiTlsConfig {
    ApiTlsConfig {
        certificate: "api.pem".into(),
        private_key: "api.key".into(),
        clients: vec!["clients/development.pem".into()],
        client_members: Default::default(),
    }
}

/// Returns the paths relative to the network directory.
pub fn get_client_paths() -> ClientCredentials {
    let directory = Path::new(CLIENT_DIRECTORY);
    ClientCredentials {
        ca_certificate: directory.join("ca.pem"),
        certificate: directory.join("client.pem"),
        private_key: directory.join("client.key"),
        server_name: None,
    }
}

pub fn write_credentials(directory: &Path, hosts: &[Host]) -> Result<()> {
    let mut parameters = create_parameters("Morrow development authority", Vec::new())?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate()?)?;
    let issue = |mut parameters: CertificateParams, purpose, key_path: &Path| -> Result<String> {
        let key = Zeroizing::new(KeyPair::generate()?);
        create_secret_file(key_path, Zeroizing::new(key.serialize_pem()))?;
        parameters.extended_key_usages = vec![purpose];
        parameters.use_authority_key_identifier_extension = true;
        Ok(parameters.signed_by(&*key, &authority)?.pem())
    };

    let client = get_client_paths();
    let client_certificate = issue(
        create_parameters("Morrow development client", Vec::new())?,
        ExtendedKeyUsagePurpose::ClientAuth,
        &directory.join(client.private_key),
    )?;
    create_public_file(&directory.join(client.certificate), &client_certificate)?;
    create_public_file(&directory.join(client.ca_certificate), authority.pem())?;

    let server = get_server_paths();
    for (index, host) in hosts.iter().enumerate() {
        let directory = get_validator_directory(directory, index);
        let certificate = issue(
            create_parameters(&format!("validator-{index}"), vec![host.to_string()])?,
            ExtendedKeyUsagePurpose::ServerAuth,
            &directory.join(&server.private_key),
        )?;
        create_public_file(&directory.join(&server.certificate), certificate)?;
        create_public_file(&directory.join(&server.clients[0]), &client_certificate)?;
    }
    Ok(())
}

/// The authority can issue no further certificate, so a joiner's is self-signed.
pub fn write_joiner_credentials(
    directory: &Path,
    index: usize,
    host: &Host,
) -> Result<ClientCredentials> {
    let key = Zeroizing::new(KeyPair::generate()?);
    let parameters = create_parameters(&format!("validator-{index}"), vec![host.to_string()])?;
    let certificate = parameters.self_signed(&*key)?.pem();
    let (server, mut client) = (get_server_paths(), get_client_paths());
    client.ca_certificate.set_file_name(format!(
        "ca-{}.pem",
        morrow_crypto::hash_parts(&[certificate.as_bytes()])
    ));
    create_public_file(&directory.join(&client.ca_certificate), &certificate)?;
    let client_certificate = std::fs::read(directory.join(&client.certificate))?;
    let directory = get_validator_directory(directory, index);
    create_secret_file(
        &directory.join(server.private_key),
        Zeroizing::new(key.serialize_pem()),
    )?;
    create_public_file(&directory.join(server.certificate), certificate)?;
    create_public_file(&directory.join(&server.clients[0]), client_certificate)?;
    Ok(client)
}

fn create_parameters(common_name: &str, host_names: Vec<String>) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(host_names)?;
    let name = &mut parameters.distinguished_name;
    name.push(DnType::CommonName, common_name);
    Ok(parameters)
}
