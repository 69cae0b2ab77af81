//! Decides who may use the API, when a client connects and for as long as it stays connected.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use morrow_service::certificates::{Certificate, CertificateReport};
use morrow_types::{KeyOrigin, MemberId, MemberRecord};
use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::backend::Health;
use super::local_user::{check_user_lookup, get_socket_user_id};
use super::tls::{MemberClients, TlsSettings, find_first_joiner_id};
use crate::lock::Mutex;
use crate::{ApiConfig, Setup};

/// Root can read the data directory, so refusing it would protect nothing.
const ROOT_USER_ID: u32 = 0;
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

/// A refusal whose reason the client is told, because it has proved who it is.
#[derive(Debug, thiserror::Error)]
pub enum ClientRefusal {
    #[error(
        "user id {0} is not in api.allowed_user_ids of this validator, or --allow-user-id of this observer"
    )]
    UnlistedUser(u32),
    #[error("the client belongs to member {0}, which is not known to be a current member")]
    DepartedMember(MemberId),
    #[error(
        "the client may belong to a departed member; name its member in api.tls.client_members of this validator, or --client-member of this observer"
    )]
    UnknownMember,
    #[error(
        "the certificate is for a joiner with member id {0} or above, and such a member has left"
    )]
    DepartedJoiner(MemberId),
}

/// Without TLS, the listener is on loopback and every connection counts as client 0.
pub enum AccessPolicy {
    AnyLocalUser,
    LocalUsers(Vec<u32>),
    Tls(TlsSettings),
}

/// What a connection has proved about its client.
pub enum Identity {
    Anonymous,
    LocalUser(u32),
    Certificate(CertificateDer<'static>),
}

#[derive(Clone)]
pub struct Authenticator {
    pub(super) policy: watch::Sender<Arc<AccessPolicy>>,
    key_origin: KeyOrigin,
    /// Held while the policy is replaced, so that a reload loses no record.
    member_clients: Arc<Mutex<MemberClients>>,
    loaded_config: Arc<Mutex<ApiConfig>>,
    /// The trust anchors in the own member's record.
    own_authorities: Arc<Mutex<Vec<Certificate>>>,
    /// `None` for an observer.
    own_member: Option<MemberId>,
}

/// The right of one connection to stay open.
pub struct Admission {
    pub client_index: usize,
    identity: Identity,
    /// The lowest member id that the client can have, if its certificate is a joiner's.
    first_joiner_id: Option<MemberId>,
    health: Arc<dyn Health>,
    policy: watch::Sender<Arc<AccessPolicy>>,
}

impl AccessPolicy {
    fn load(config: &ApiConfig, key_origin: KeyOrigin, previous: Option<&Self>) -> Result<Self> {
        if let Some(tls) = &config.tls {
            let settings = TlsSettings::load(tls, previous.and_then(Self::get_tls_settings));
            return Ok(Self::Tls(settings.context("invalid [api.tls] settings")?));
        }
        if config.allowed_user_ids.is_none() && key_origin == KeyOrigin::Dealer {
            return Ok(Self::AnyLocalUser);
        }
        check_user_lookup(config.listen.ip()).context(
            "this system does not report which user opened a connection, so [api.tls] is required",
        )?;
        let mut user_ids = config.allowed_user_ids.clone().unwrap_or_default();
        user_ids.extend([ROOT_USER_ID, rustix::process::geteuid().as_raw()]);
        Ok(Self::LocalUsers(user_ids))
    }

    pub fn has_client(&self, index: usize) -> bool {
        (self.get_tls_settings()).map_or(index == 0, |tls| tls.clients.has_client(index))
    }

    fn get_tls_settings(&self) -> Option<&TlsSettings> {
        match self {
            Self::Tls(settings) => Some(settings),
            Self::AnyLocalUser | Self::LocalUsers(_) => None,
        }
    }

    fn find_client_index(&self, identity: &Identity, health: &dyn Health) -> Result<usize> {
        match (self, identity) {
            (Self::AnyLocalUser, _) => Ok(0),
            (Self::LocalUsers(user_ids), Identity::LocalUser(user_id)) => {
                ensure!(
                    user_ids.contains(user_id),
                    ClientRefusal::UnlistedUser(*user_id)
                );
                Ok(0)
            }
            (Self::Tls(settings), Identity::Certificate(certificate)) => {
                let index = settings.clients.find_index(certificate, UnixTime::now())?;
                match settings.find_member(index) {
                    member if !health.is_member_excluded(member) => Ok(index),
                    Some(member) => bail!(ClientRefusal::DepartedMember(member)),
                    None => bail!(ClientRefusal::UnknownMember),
                }
            }
            _ => bail!("a reload has changed the method of authentication"),
        }
    }
}

impl Authenticator {
    /// Reads the files that `[api.tls]` names.
    pub fn new(setup: &Setup) -> Result<Self> {
        Ok(Self {
            own_member: Some(setup.index),
            ..Self::from_config(&setup.config.api, setup.genesis.key_origin)?
        })
    }

    pub fn from_config(config: &ApiConfig, key_origin: KeyOrigin) -> Result<Self> {
        let policy = AccessPolicy::load(config, key_origin, None)?;
        Ok(Self {
            policy: watch::Sender::new(policy.into()),
            key_origin,
            member_clients: Arc::default(),
            loaded_config: Arc::new(Mutex::new(config.clone())),
            own_authorities: Arc::default(),
            own_member: None,
        })
    }

    /// Applies `config` to new and open connections. After an error, nothing has changed.
    pub fn reload_policy(&self, config: &ApiConfig) -> Result<()> {
        let policy = AccessPolicy::load(config, self.key_origin, Some(&self.get_policy()))?;
        let member_clients = self.member_clients.lock();
        if let Some(settings) = policy.get_tls_settings() {
            settings.check_renewal(self.get_policy().get_tls_settings())?;
            settings.clients.set_member_clients(&member_clients);
        }
        self.policy.send_replace(policy.into());
        *self.loaded_config.lock() = config.clone();
        Ok(())
    }

    /// Applies the members' records to new and open connections. Without TLS, they have no effect.
    pub fn set_member_clients(&self, clients: MemberClients) {
        let mut member_clients = self.member_clients.lock();
        *member_clients = clients;
        if let Some(settings) = self.get_policy().get_tls_settings() {
            settings.clients.set_member_clients(&member_clients);
            self.policy.send_modify(|_| {});
        }
    }

    /// Takes the authorities that clients trust from the record that `find_record` returns for the own member.
    pub fn update_own_authorities(
        &self,
        find_record: impl FnOnce(MemberId) -> Option<MemberRecord>,
    ) {
        let api = self.own_member.and_then(find_record).and_then(|it| it.api);
        let authorities = api.iter().flat_map(|it| &it.ca_certificates);
        *self.own_authorities.lock() = authorities
            .filter_map(|der| Certificate::from_der(der).ok())
            .collect();
    }

    /// Returns whether the client at `client_index` belongs to `member`. Without TLS, every client
    /// is on the validator's own machine, and does.
    pub fn is_client_of(&self, client_index: usize, member: MemberId) -> bool {
        let policy = self.policy.borrow();
        (policy.get_tls_settings()).is_none_or(|tls| tls.find_member(client_index) == Some(member))
    }

    /// Covers the own member's record even without TLS, because other validators admit its clients.
    pub fn check_certificates(&self) -> CertificateReport {
        let mut report = match self.get_policy().get_tls_settings() {
            Some(settings) => {
                let mut report = settings.check_certificates();
                report.check_issuers(&settings.server, &self.own_authorities.lock());
                report
            }
            None => CertificateReport::new(None, std::iter::empty()),
        };
        let member_clients = self.member_clients.lock();
        if let Some(certificates) = self.own_member.and_then(|id| member_clients.get(&id)) {
            report.add_record_clients(certificates);
        }
        report
    }

    /// Returns the `[api]` settings that were loaded last.
    pub fn get_loaded_config(&self) -> ApiConfig {
        self.loaded_config.lock().clone()
    }

    pub(super) fn get_policy(&self) -> Arc<AccessPolicy> {
        self.policy.borrow().clone()
    }

    pub(super) async fn identify_client(
        &self,
        socket: TcpStream,
    ) -> Result<(Box<dyn Transport>, Identity)> {
        match &*self.get_policy() {
            AccessPolicy::AnyLocalUser => Ok((Box::new(socket), Identity::Anonymous)),
            AccessPolicy::LocalUsers(_) => {
                let user_id = get_socket_user_id(socket.peer_addr()?, socket.local_addr()?)?;
                Ok((Box::new(socket), Identity::LocalUser(user_id)))
            }
            AccessPolicy::Tls(settings) => {
                let stream = settings.server.accept_client(socket).await?;
                let certificates = stream.get_ref().1.peer_certificates();
                let certificate = certificates.and_then(<[_]>::first).cloned();
                let certificate = certificate.context("no client certificate")?;
                Ok((Box::new(stream), Identity::Certificate(certificate)))
            }
        }
    }

    pub(super) fn admit_client(
        &self,
        identity: Identity,
        health: Arc<dyn Health>,
    ) -> Result<Admission> {
        let client_index = self.get_policy().find_client_index(&identity, &*health)?;
        let first_joiner_id = match &identity {
            Identity::Certificate(der) => find_first_joiner_id(&Certificate::from_der(der)?),
            Identity::Anonymous | Identity::LocalUser(_) => None,
        };
        let admission = Admission {
            client_index,
            first_joiner_id,
            health,
            identity,
            policy: self.policy.clone(),
        };
        admission.check_joiner()?;
        Ok(admission)
    }
}

impl Admission {
    fn check_joiner(&self) -> Result<(), ClientRefusal> {
        match self.first_joiner_id {
            Some(id) if self.health.has_departure_from(id) => {
                Err(ClientRefusal::DepartedJoiner(id))
            }
            _ => Ok(()),
        }
    }

    /// Fails if the client is no longer admitted.
    pub fn check_access(&self) -> Result<()> {
        let index = (self.policy.borrow()).find_client_index(&self.identity, &*self.health)?;
        ensure!(
            index == self.client_index,
            "the certificate has moved to another client's file"
        );
        Ok(self.check_joiner()?)
    }

    /// Returns the reason once a reload has removed the client, its certificate has expired, or its
    /// member has left.
    pub async fn wait_until_revoked(&self) -> anyhow::Error {
        let mut policies = self.policy.subscribe();
        loop {
            policies.mark_unchanged();
            if let Err(error) = self.check_access() {
                return error;
            }
            let member = (policies.borrow().get_tls_settings())
                .map(|settings| settings.find_member(self.client_index));
            // This is polled whenever the connection is. The timer wakes an idle connection.
            let exclusion = poll_fn(|_| match member {
                Some(member) if self.health.is_member_excluded(member) => Poll::Ready(()),
                _ if self.check_joiner().is_err() => Poll::Ready(()),
                _ => Poll::Pending,
            });
            tokio::select! {
                () = exclusion => {}
                result = policies.changed() => result.expect("the admission holds a sender"),
                () = tokio::time::sleep(MEMBERSHIP_CHECK_INTERVAL), if member.is_some() => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ApiTlsConfig;
    use morrow_keys::create_secret_file;

    #[test]
    fn own_clients_are_the_local_ones_or_those_listed_with_the_own_member_id() {
        let directory = tempfile::tempdir().unwrap();
        let [own, other, unlisted] = ["own", "other", "unlisted"].map(|name| {
            let issued = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
            let path = directory.path().join(name);
            create_secret_file(
                &path,
                issued.cert.pem() + &issued.signing_key.serialize_pem(),
            )
            .unwrap();
            path
        });
        let mut config = ApiConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            allowed_user_ids: None,
            tls: None,
        };
        let authenticator = Authenticator::from_config(&config, KeyOrigin::Dealer).unwrap();
        let is_own = |client_index| authenticator.is_client_of(client_index, MemberId(2));
        assert!(is_own(0));

        config.tls = Some(ApiTlsConfig {
            certificate: own.clone(),
            private_key: own.clone(),
            clients: vec![unlisted, other.clone(), own.clone()],
            client_members: [(own, MemberId(2)), (other, MemberId(3))].into(),
        });
        authenticator.reload_policy(&config).unwrap();
        assert_eq!([0, 1, 2].map(is_own), [false, false, true]);
    }
}
