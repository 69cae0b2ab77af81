//! Peers' certificates that await verification.
//!
//! Each peer has at most one check running, and a forged certificate silences its sender's
//! certificates for the penalty period. A forger thus costs one pairing check per period.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use morrow_types::{Certificate, Offense, Subject, ValidatorIndex};

use super::jobs::start_certificate_check;
use crate::io::Context;

/// The limit on one peer's waiting certificates. It holds the longest answer to a request.
const MAX_QUEUED_CERTIFICATES: usize = 96;

pub(super) struct CertificateInbox {
    queues: Vec<VecDeque<Arc<Certificate>>>,
    running: BTreeMap<ValidatorIndex, Arc<Certificate>>,
}

impl CertificateInbox {
    pub fn new(validator_count: usize) -> Self {
        Self {
            queues: vec![VecDeque::new(); validator_count],
            running: BTreeMap::new(),
        }
    }

    pub fn push(
        &mut self,
        io: &mut Context,
        source: ValidatorIndex,
        certificate: Arc<Certificate>,
    ) {
        // Valid certificates are unique, so the copies from honest peers share one check.
        if io
            .peers
            .is_penalized(source, Offense::ForgedCertificate, io.now)
            || self.running.values().any(|running| *running == certificate)
        {
            return;
        }
        let queue = &mut self.queues[source.as_usize()];
        if let Entry::Vacant(entry) = self.running.entry(source) {
            entry.insert(Arc::clone(&certificate));
            start_certificate_check(io, source, certificate);
        } else if queue.len() < MAX_QUEUED_CERTIFICATES {
            queue.push_back(certificate);
        }
    }

    /// Ends the running check of `source`, and starts its next one.
    pub fn complete(
        &mut self,
        io: &mut Context,
        source: ValidatorIndex,
        is_valid: bool,
        is_needed: impl Fn(&Subject) -> bool,
    ) {
        self.running.remove(&source);
        if !is_valid {
            io.blame(source, Offense::ForgedCertificate);
        }
        while !self.running.contains_key(&source)
            && let Some(certificate) = self.queues[source.as_usize()].pop_front()
        {
            if is_needed(&certificate.subject) {
                self.push(io, source, certificate);
            }
        }
    }
}
