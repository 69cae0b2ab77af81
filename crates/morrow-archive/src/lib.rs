//! A node's history in an [`ObjectStore`], which may be slow, and may lose or alter objects.
//!
//! No certificate proves an absence, so the uploader signs a catalog, whose digests cover every byte
//! that an answer depends on. The crate has no thread, clock or socket. `docs/operate/archive.md` has the layout.

mod archive;
mod builder;
mod catalog;
mod error;
mod handovers;
mod hash_chain;
mod index;
mod listing;
mod lookup;
#[cfg(feature = "simulation")]
mod memory;
mod publisher;
mod record;
mod repair;
mod repairer;
mod restore;
mod retention;
mod scrub;
mod store;
mod stored_objects;
mod summary;
mod uploader;

pub use archive::{Archive, ArchiveOptions};
pub use builder::EncodedObject;
pub use error::StoreError;
#[cfg(feature = "simulation")]
pub use memory::{MemoryStore, StoreFault};
pub use publisher::Publisher;
pub use repairer::{BlockSource, BlockSources, ChunkStream, RepairEvent, RepairOptions, Repairer};
pub use restore::Restoration;
pub use store::ObjectStore;
pub use stored_objects::UnknownGeneration;
pub use uploader::Uploader;
