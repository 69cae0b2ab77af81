//! Certificate files, and how long they are valid.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use morrow_types::read_pem_text;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use x509_cert::der::oid::db::rfc4519::ORGANIZATIONAL_UNIT_NAME;
use x509_cert::der::{AnyRef, Decode, Encode, Reader, SliceReader, Tag, Tagged};
use x509_cert::ext::pkix::BasicConstraints;
use x509_cert::{TbsCertificate, Version};

use crate::tls::TlsServer;

const EXPIRY_WARNING_PERIOD: Duration = Duration::from_secs(14 * 24 * 3600);
const REFUSAL_WARNING: &str =
    "a client has refused the server certificate, and an issuer is outside its validity period";
const WARNING_INTERVAL: Duration = Duration::from_secs(3600);
/// The parser sorts each `SET OF` in quadratic time. A real one has one attribute, or rarely a few.
const MAX_SET_ATTRIBUTES: usize = 16;
/// The sequences around a `SET OF`: the certificate, its signed part, and a name.
const NAME_DEPTH: usize = 3;

/// An X.509 certificate.
#[derive(Debug)]
pub struct Certificate {
    /// Its encoding.
    pub der: CertificateDer<'static>,
    fields: TbsCertificate,
    signature: Vec<u8>,
}

/// A PEM file with at least one certificate.
#[derive(Debug)]
pub struct CertificateFile {
    /// Where it was read.
    pub path: PathBuf,
    /// In the order of the file.
    pub certificates: Vec<Certificate>,
}

/// The state of the API's certificates at one time.
#[derive(PartialEq, Eq)]
pub struct CertificateReport {
    /// Whether the server's own certificate, and each issuer that is known to be needed, is within its validity period.
    pub is_server_valid: bool,
    /// Whether the server's own certificate is an authority's, which a rustls client refuses.
    pub is_server_authority: bool,
    /// The role, the path and the Unix time of expiry of each file.
    pub expiry_times: Vec<(&'static str, String, u64)>,
    /// For each client certificate, so that the expiry of any one changes the report.
    client_validities: Vec<bool>,
    warnings: Vec<String>,
}

/// Logs the warnings of a report when it changes, and again every hour.
#[derive(Default)]
pub struct CertificateLog(Option<(CertificateReport, Instant)>);

impl CertificateLog {
    /// Returns `report` if it was logged.
    pub fn record_report(&mut self, report: CertificateReport) -> Option<&CertificateReport> {
        if let Some((logged, logged_at)) = &self.0
            && *logged == report
            && logged_at.elapsed() < WARNING_INTERVAL
        {
            return None;
        }
        report.log_warnings();
        Some(&self.0.insert((report, Instant::now())).0)
    }
}

impl Certificate {
    fn parse(der: CertificateDer<'static>) -> Result<Self> {
        let attribute_count = count_largest_set(&der, NAME_DEPTH)
            .ok()
            .context("it is not X.509")?;
        ensure!(
            attribute_count <= MAX_SET_ATTRIBUTES,
            "one part of its subject or issuer has {attribute_count} attributes, above the limit of {MAX_SET_ATTRIBUTES}"
        );
        let parsed = x509_cert::Certificate::from_der(&der).ok();
        let parsed = parsed.context("it is not X.509")?;
        Ok(Self {
            der,
            fields: parsed.tbs_certificate,
            signature: parsed.signature.raw_bytes().to_vec(),
        })
    }

    /// Parses one DER certificate.
    pub fn from_der(der: &[u8]) -> Result<Self> {
        Self::parse(der.to_vec().into())
    }

    /// Iterates over the values of the subject's OU attributes.
    pub fn iter_organizational_units(&self) -> impl Iterator<Item = &[u8]> {
        let attributes = self.fields.subject.0.iter().flat_map(|name| name.0.iter());
        (attributes.filter(|it| it.oid == ORGANIZATIONAL_UNIT_NAME)).map(|it| it.value.value())
    }

    /// Returns the subject in the notation of RFC 4514, without control characters.
    pub fn format_subject(&self) -> String {
        (self.fields.subject.to_string()).replace(char::is_control, " ")
    }

    fn is_authority(&self) -> bool {
        matches!(self.fields.get::<BasicConstraints>(), Ok(Some((_, constraints))) if constraints.ca)
    }

    /// Fails unless `now` is within the validity period.
    pub fn check_validity(&self, now: UnixTime) -> Result<(), rustls::CertificateError> {
        if now.as_secs() < self.fields.validity.not_before.to_unix_duration().as_secs() {
            Err(rustls::CertificateError::NotValidYet)
        } else if now.as_secs() > self.get_expiry_time() {
            Err(rustls::CertificateError::Expired)
        } else {
            Ok(())
        }
    }

    fn is_valid(&self, now: UnixTime) -> bool {
        self.check_validity(now).is_ok()
    }

    fn get_expiry_time(&self) -> u64 {
        self.fields.validity.not_after.to_unix_duration().as_secs()
    }

    fn is_issued_by(&self, other: &Self) -> bool {
        let has_other_name = self.fields.subject != other.fields.subject;
        let has_other_key =
            self.fields.subject_public_key_info != other.fields.subject_public_key_info;
        // A self-signed renewal that keeps its name and key has no issuer but itself.
        self.fields.issuer == other.fields.subject
            && (has_other_name || has_other_key)
            && self.verify_signature(other).unwrap_or(has_other_name)
    }

    /// Returns whether the key of `issuer` signed this, or `None` for an unsupported algorithm.
    fn verify_signature(&self, issuer: &Self) -> Option<bool> {
        let key = &issuer.fields.subject_public_key_info;
        let key_id = key.algorithm.to_der().ok()?;
        let signature_id = self.fields.signature.to_der().ok()?;
        let algorithms = aws_lc_rs::default_provider().signature_verification_algorithms;
        // The identifiers of rustls lack the header of their sequence.
        let algorithm = algorithms.all.iter().find(|it| {
            key_id.ends_with(&it.public_key_alg_id())
                && signature_id.ends_with(&it.signature_alg_id())
        })?;
        let contents = AnyRef::from_der(&self.der).ok()?.value();
        let message = SliceReader::new(contents).ok()?.tlv_bytes().ok()?;
        let key = key.subject_public_key.raw_bytes();
        Some(
            algorithm
                .verify_signature(key, message, &self.signature)
                .is_ok(),
        )
    }

    fn describe_problem(&self, now: UnixTime) -> Option<String> {
        let validity = &self.fields.validity;
        match self.check_validity(now) {
            Err(rustls::CertificateError::Expired) => {
                Some(format!("expired at {}", validity.not_after))
            }
            Err(_) => Some(format!("is not valid before {}", validity.not_before)),
            Ok(()) => (self.get_expiry_time() - now.as_secs() < EXPIRY_WARNING_PERIOD.as_secs())
                .then(|| format!("expires at {}", validity.not_after)),
        }
    }
}

impl CertificateFile {
    /// Reads a certificate and the chain of its issuers.
    pub fn read_server_chain(path: &Path) -> Result<Self> {
        let certificates = read_certificates(path)?;
        check_version(path, &certificates[0])?;
        let path = path.to_owned();
        Ok(Self { path, certificates })
    }

    pub(crate) fn count_invalid_certificates(&self) -> usize {
        let now = UnixTime::now();
        self.certificates
            .iter()
            .filter(|it| !it.is_valid(now))
            .count()
    }

    /// Returns whether this server chain leads to one of `anchors` through certificates that `is_usable` accepts.
    fn reaches_anchor(
        &self,
        anchors: &[Certificate],
        is_usable: impl Fn(&Certificate) -> bool,
    ) -> bool {
        let mut issuers = Vec::from_iter(self.certificates[1..].iter().filter(|it| is_usable(it)));
        let mut pending = vec![&self.certificates[0]];
        while let Some(certificate) = pending.pop() {
            if (anchors.iter()).any(|it| it.der == certificate.der || certificate.is_issued_by(it))
            {
                return true;
            }
            pending.extend(issuers.extract_if(.., |it| certificate.is_issued_by(it)));
        }
        false
    }

    /// Fails if this server chain brings a new certificate that is outside its validity period.
    /// Those of `current` always pass, so that their expiry never blocks the removal of a client.
    pub fn check_renewal(&self, current: Option<&Self>) -> Result<()> {
        let is_current = |der: &CertificateDer| {
            current.is_some_and(|file| file.certificates.iter().any(|it| it.der == *der))
        };
        // Clients may not need an issuer, so only a reload, which has a chain to keep, refuses one.
        let checked_count = current.map_or(1, |_| self.certificates.len());
        for certificate in &self.certificates[..checked_count] {
            let validity = &certificate.fields.validity;
            ensure!(
                certificate.is_valid(UnixTime::now()) || is_current(&certificate.der),
                "the server certificate {} is valid only from {} to {}",
                self.path.display(),
                validity.not_before,
                validity.not_after
            );
        }
        Ok(())
    }

    /// Reads the certificates with which one client may connect, such as an old and a renewed one.
    /// The issuer of another certificate in the file is part of a chain, and is left out.
    pub fn read_client_certificates(path: &Path) -> Result<Self> {
        let all = read_certificates(path)?;
        let is_issuer = |issuer| all.iter().any(|other| other.is_issued_by(issuer));
        let issuer_flags: Vec<bool> = all.iter().map(is_issuer).collect();
        let mut certificates = Vec::new();
        for (certificate, is_issuer) in all.into_iter().zip(issuer_flags) {
            if is_issuer {
                let subject = certificate.fields.subject.to_string();
                tracing::info!(
                    ?path,
                    subject,
                    "an issuer's certificate is not admitted as a client"
                );
            } else {
                check_version(path, &certificate)?;
                certificates.push(certificate);
            }
        }
        ensure!(
            !certificates.is_empty(),
            "{} has only issuers' certificates",
            path.display()
        );
        let path = path.to_owned();
        Ok(Self { path, certificates })
    }
}

impl CertificateReport {
    /// A chain expires with its worst certificate, and a client's file with its best.
    pub fn new<'a>(
        server: Option<&TlsServer>,
        clients: impl Iterator<Item = &'a CertificateFile>,
    ) -> Self {
        let now = UnixTime::now();
        let get_rank = |it: &&Certificate| (it.is_valid(now), it.get_expiry_time());
        let mut report = Self {
            is_server_valid: true,
            is_server_authority: false,
            expiry_times: Vec::new(),
            client_validities: Vec::new(),
            warnings: Vec::new(),
        };
        if let Some(file) = server.map(|server| &server.chain)
            && let Some(worst) = file.certificates.iter().min_by_key(get_rank)
        {
            // A client stops at its trust anchor, so it may need none of the other certificates.
            report.is_server_valid = file.certificates[0].is_valid(now);
            report.add_file("server", &file.path, worst, now);
            report.is_server_authority = file.certificates[0].is_authority();
            if report.is_server_authority {
                report.warnings.push(format!(
                    "the server certificate {} has CA:TRUE, so clients that use rustls, such as \
                     morrow, refuse it; issue it with `-addext basicConstraints=critical,CA:FALSE`",
                    file.path.display()
                ));
            }
        }
        // A refusal is not authenticated, so it must not end readiness.
        if server.is_some_and(TlsServer::is_chain_refused) {
            report.warnings.push(REFUSAL_WARNING.to_owned());
        }
        for file in clients {
            let validities = file.certificates.iter().map(|it| it.is_valid(now));
            report.client_validities.extend(validities);
            if let Some(best) = file.certificates.iter().max_by_key(get_rank) {
                report.add_file("client", &file.path, best, now);
            }
        }
        report
    }

    /// Marks the server as invalid if every path from its chain to `anchors`, which its clients trust,
    /// has an issuer that is outside its validity period.
    pub fn check_issuers(&mut self, server: &TlsServer, anchors: &[Certificate]) {
        let (chain, now) = (&server.chain, UnixTime::now());
        self.is_server_valid &= chain.count_invalid_certificates() == 0
            || chain.reaches_anchor(anchors, |it| it.is_valid(now))
            || !chain.reaches_anchor(anchors, |_| true);
    }

    /// Adds the client certificates of a member record. Each counts alone, because a client can still
    /// use an old one that the record lists beside its renewal.
    pub fn add_record_clients(&mut self, certificates: &[Certificate]) {
        let now = UnixTime::now();
        for (number, certificate) in (1..).zip(certificates) {
            let name = format!(
                "{number} of the member record ({})",
                certificate.format_subject()
            );
            self.client_validities.push(certificate.is_valid(now));
            self.add_file("client", name.as_ref(), certificate, now);
        }
    }

    /// Returns why no client can connect, if that is so.
    pub fn get_server_problem(&self) -> Option<&'static str> {
        (!self.is_server_valid).then_some("the API certificate is outside its validity period")
    }

    /// Logs each certificate that is unusable or expires soon.
    pub fn log_warnings(&self) {
        for warning in &self.warnings {
            tracing::warn!("{warning}");
        }
    }

    fn add_file(&mut self, role: &'static str, path: &Path, decisive: &Certificate, now: UnixTime) {
        let path = path.display().to_string();
        if let Some(problem) = decisive.describe_problem(now) {
            (self.warnings).push(format!("the {role} certificate {path} {problem}"));
        }
        (self.expiry_times).push((role, path, decisive.get_expiry_time()));
    }
}

/// Returns the most elements of any set in the DER `values`, within up to `depth` sequences.
fn count_largest_set(values: &[u8], depth: usize) -> x509_cert::der::Result<usize> {
    let mut count = 0;
    for value in split_values(values)? {
        count = count.max(match value.tag() {
            Tag::Set => split_values(value.value())?.len(),
            Tag::Sequence if depth > 0 => count_largest_set(value.value(), depth - 1)?,
            _ => 0,
        });
    }
    Ok(count)
}

fn split_values(bytes: &[u8]) -> x509_cert::der::Result<Vec<AnyRef<'_>>> {
    let (mut reader, mut values) = (SliceReader::new(bytes)?, Vec::new());
    while !reader.is_finished() {
        values.push(reader.decode()?);
    }
    Ok(values)
}

/// Reads every certificate of a PEM file, which must have one.
pub fn read_certificates(path: &Path) -> Result<Vec<Certificate>> {
    let text = read_pem_text(path)?;
    let sections = (1..).zip(CertificateDer::pem_slice_iter(text.as_bytes()));
    let certificates = sections.map(|(number, der): (usize, _)| {
        (der.ok()
            .context("it is not valid PEM")
            .and_then(Certificate::parse))
        .with_context(|| format!("cannot read certificate {number} of {}", path.display()))
    });
    let certificates = certificates.collect::<Result<Vec<_>>>()?;
    ensure!(
        !certificates.is_empty(),
        "{} has no valid PEM certificate",
        path.display()
    );
    Ok(certificates)
}

/// rustls verifies a handshake only against a version 3 certificate.
fn check_version(path: &Path, certificate: &Certificate) -> Result<()> {
    ensure!(
        certificate.fields.version == Version::V3,
        "{} has an X.509 version {} certificate, expected version 3; issue it again with an \
         extension, such as extendedKeyUsage",
        path.display(),
        certificate.fields.version as u8 + 1
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_set_of_attributes_is_refused_before_it_is_sorted() {
        let issued = rcgen::generate_simple_self_signed(["client".to_owned()]).unwrap();
        let mut certificate = x509_cert::Certificate::from_der(issued.cert.der()).unwrap();
        for (count, is_accepted) in [(MAX_SET_ATTRIBUTES, true), (MAX_SET_ATTRIBUTES + 1, false)] {
            let attributes = Vec::from_iter((0..count).map(|index| format!("CN={index}")));
            certificate.tbs_certificate.issuer = attributes.join("+").parse().unwrap();
            let result = Certificate::from_der(&certificate.to_der().unwrap());
            assert_eq!(result.is_ok(), is_accepted, "{result:?}");
        }
    }

    #[test]
    fn each_recorded_certificate_gets_its_own_warning() {
        let certificates = [1990, 4000].map(|year| {
            let mut parameters = rcgen::CertificateParams::default();
            parameters.not_after = rcgen::date_time_ymd(year, 1, 1);
            let issued = parameters.self_signed(&rcgen::KeyPair::generate().unwrap());
            Certificate::from_der(issued.unwrap().der()).unwrap()
        });
        let mut report = CertificateReport::new(None, std::iter::empty());
        report.add_record_clients(&certificates);
        assert_eq!((report.expiry_times.len(), report.warnings.len()), (2, 1));
    }
}
