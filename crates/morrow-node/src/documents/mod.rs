//! Replicates signed documents among validators: member records, and the steps of changes.
//! The machine never sees them.

mod change_summary;
mod record_copies;
mod record_poll;
mod records;
mod replicator;
mod scope;
mod set;
mod store;
#[cfg(test)]
mod tests;

pub(crate) use self::change_summary::ChangeSummary;
pub(crate) use self::record_copies::RecordCopies;
pub(crate) use self::records::RecordApplier;
pub use self::records::{
    check_joiner_certificate, check_record_certificates, list_own_client_subjects,
    read_record_authorities, read_record_certificates,
};
pub(crate) use self::replicator::{DocumentInbox, spawn_replicator};
pub use self::scope::DocumentScope;
pub use self::set::{DocumentSet, PublishedChange};
pub(crate) use self::store::DocumentStore;
