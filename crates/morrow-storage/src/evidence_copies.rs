//! The proofs of misbehavior that members replicate among themselves.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{EvidenceCopy, Network};

use crate::directory::Directory;
use crate::error::Result;
use crate::frame::FrameKind;
use crate::permanent_log::{Contents, PermanentLog, PermanentRecord, read_records};
use crate::store::Store;
use crate::{BlockReader, Disk};

impl PermanentRecord for EvidenceCopy {
    const FILE_NAME: &str = "evidence-copies.log";
    const FRAME_KIND: FrameKind = FrameKind::EvidenceCopy;
}

/// The only writer of a data directory's replicated proofs.
pub struct EvidenceCopyLog {
    store: Arc<Store>,
    log: PermanentLog<EvidenceCopy>,
    copies: Vec<EvidenceCopy>,
}

impl EvidenceCopyLog {
    /// Also returns the new name of the file if it was damaged. `reader` must come from [`crate::open`].
    pub fn open(reader: &BlockReader) -> Result<(Self, Option<String>)> {
        let store = reader.store.clone();
        let contents = Contents::read(&store.directory)?;
        let damaged_name = contents.quarantine_damage(&store.directory)?;
        let log = PermanentLog::resume(&store.directory, &contents.records)?;
        let copies = contents.records;
        Ok((Self { store, log, copies }, damaged_name))
    }

    /// Returns the durable proofs.
    pub fn get_copies(&self) -> &[EvidenceCopy] {
        &self.copies
    }

    /// Returns further, unverified proofs from damaged files.
    pub fn search_quarantine(&self) -> Result<Vec<EvidenceCopy>> {
        Contents::read(&self.store.directory)?.search_quarantine(&self.store.directory)
    }

    /// Stores `copy` durably.
    pub fn append_copy(&mut self, copy: EvidenceCopy) -> Result<()> {
        self.log.append(&self.store.directory, &copy)?;
        self.log.sync()?;
        self.copies.push(copy);
        Ok(())
    }

    /// Sets [`morrow_types::Inventory::evidence_digest`].
    pub fn set_digest(&self, digest: Option<Digest>) {
        self.store.get_catalog_mut().evidence_digest = digest;
    }
}

/// Returns the replicated proofs. It writes nothing, so the validator may be running.
pub fn read_evidence_copies(
    disk: impl Disk + 'static,
    network: &Network,
) -> Result<Vec<EvidenceCopy>> {
    read_records(&Directory::new(disk, network.id, None))
}
