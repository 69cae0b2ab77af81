//! A network whose first validator has certificates that a test controls.

use std::fs;
use std::time::{Duration, SystemTime};

use morrow_api::ClientCredentials;
use morrow_client::Connector;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::Signal;

use crate::support::*;

pub const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// A network in which `authority` issues the certificates of validator 0 and its clients.
pub struct TlsNetwork {
    pub network: TestNetwork,
    pub authority: CertifiedIssuer<'static, KeyPair>,
}

impl TlsNetwork {
    pub fn initialize() -> Self {
        let hosts = tempfile::NamedTempFile::new().unwrap();
        fs::write(&hosts, "127.0.0.1\n".repeat(VALIDATOR_COUNT)).unwrap();
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters
            .distinguished_name
            .push(DnType::CommonName, "authority");
        let tls = Self {
            network: TestNetwork::initialize(&["--hosts", to_text(hosts.path())]),
            authority: CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap())
                .unwrap(),
        };
        tls.write_server_certificate(SystemTime::now() + YEAR);
        tls
    }

    /// Returns a certificate and its key, as PEM.
    fn issue_certificate(&self, expires_at: SystemTime) -> (String, String) {
        let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        parameters.not_after = expires_at.into();
        let key = KeyPair::generate().unwrap();
        let certificate = parameters.signed_by(&key, &self.authority).unwrap();
        (certificate.pem(), key.serialize_pem())
    }

    pub fn write_file(&self, name: &str, text: &str) {
        fs::write(self.network.get_path(0, name), text).unwrap();
    }

    pub fn write_server_certificate(&self, expires_at: SystemTime) {
        let (certificate, key) = self.issue_certificate(expires_at);
        self.write_file("api.pem", &certificate);
        self.write_file("api.key", &key);
    }

    /// Returns a new client certificate, and a connector that presents it.
    pub fn create_client(&self, lifetime: Duration) -> (String, Connector) {
        let (certificate, key) = self.issue_certificate(SystemTime::now() + lifetime);
        let connector = self.create_connector(&certificate, &key);
        (certificate, connector)
    }

    pub fn create_connector(&self, certificate: &str, key: &str) -> Connector {
        let save_file = |text: &str| {
            let path = self
                .network
                .get_path(0, &format!("{}.pem", rand::random::<u64>()));
            morrow_keys::create_secret_file(&path, text).unwrap();
            path
        };
        let credentials = ClientCredentials {
            ca_certificate: save_file(&self.authority.pem()),
            certificate: save_file(certificate),
            private_key: save_file(key),
            server_name: None,
        };
        let url = format!("https://{}", self.network.get_address(0, 1));
        Connector::new(&url, Some(&credentials)).unwrap()
    }

    pub fn reload_config(&self) {
        let count_reloads = || {
            self.network
                .read_log(0)
                .matches("configuration reloaded")
                .count()
        };
        let earlier_count = count_reloads();
        self.network.signal_validator(0, Signal::HUP);
        wait_until("the reload is logged", || count_reloads() > earlier_count);
    }
}
