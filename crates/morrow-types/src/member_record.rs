//! What a member's admin states about its addresses and certificates.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Change, Document, DocumentError, Genesis, MemberId, Topic};

/// The limit on the clients of one record.
pub const MAX_RECORD_CLIENT_CERTIFICATES: usize = 16;
const MAX_ADDRESS_BYTES: usize = 300;

/// The body of a document with [`Topic::Record`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberRecord {
    /// `HOST:PORT`, at which other validators connect.
    pub peer_address: String,
    /// `None` if the validator serves no other bank's clients.
    pub api: Option<ApiEndpoint>,
    /// The DER certificates of the bank's clients. Other validators admit them as one client.
    pub client_certificates: Vec<Vec<u8>>,
}

/// Where clients reach a validator, and how they authenticate it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApiEndpoint {
    /// `https://HOST:PORT`, or `http://HOST:PORT` on a network that runs on one machine.
    pub url: String,
    /// The DER trust anchors, any of which may have issued the server's certificate for HOST.
    pub ca_certificates: Vec<Vec<u8>>,
}

/// Returns whether `address` has the form `HOST:PORT`.
pub fn is_host_and_port(address: &str) -> bool {
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]%".contains(&byte);
    address.len() <= MAX_ADDRESS_BYTES
        && address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && host.bytes().all(is_host_byte) && port.parse::<u16>().is_ok()
        })
}

impl Genesis {
    /// Returns the lowest version of a member record that admits clients.
    ///
    /// A record's version is at least the block time at which its epoch began. One from before the latest
    /// generation may come from a backup, and list a certificate that its member has since revoked.
    pub fn get_min_client_record_version(&self) -> u64 {
        (self.get_latest_generation()).map_or(0, |it| it.min_timestamp_ms)
    }
}

impl MemberRecord {
    /// Returns the valid record in `document`, and the member of `change` whose admin key signed it.
    pub fn from_document(
        document: &Document,
        change: &Change,
    ) -> Result<(MemberId, Self), DocumentError> {
        let author = document.key.author;
        let member = (change.members.iter())
            .find(|member| member.admin_key == author && document.key.topic == Topic::Record)
            .ok_or(DocumentError::UnknownAuthor(author))?;
        document.verify(change.network)?;
        let record: Self = document.decode_body()?;
        record.validate()?;
        Ok((member.id, record))
    }

    /// Checks everything but the contents of the certificates.
    pub fn validate(&self) -> Result<(), DocumentError> {
        let refuse = |cause| Err(DocumentError::InvalidBody(cause));
        if !is_host_and_port(&self.peer_address) {
            let address = &self.peer_address;
            return refuse(format!(
                "the peer address is {address:?}, expected HOST:PORT"
            ));
        }
        if let Some(ApiEndpoint {
            url,
            ca_certificates,
        }) = &self.api
        {
            let count = ca_certificates.len();
            let scheme = if count == 0 { "http://" } else { "https://" };
            if !url.strip_prefix(scheme).is_some_and(is_host_and_port) {
                return refuse(format!(
                    "the API has {count} CA certificates and the URL {url:?}, expected {scheme}HOST:PORT"
                ));
            }
        }
        let count = self.client_certificates.len();
        if count > MAX_RECORD_CLIENT_CERTIFICATES
            || BTreeSet::from_iter(&self.client_certificates).len() < count
        {
            return refuse(format!(
                "it has {count} client certificates, expected at most {MAX_RECORD_CLIENT_CERTIFICATES} distinct ones"
            ));
        }
        Ok(())
    }
}
