//! A validator's vote log and block store, over a [`Disk`].
//!
//! The crate has no thread, clock or randomness, so the node and the simulator run the same code.
//! `docs/operate/storage.md` describes the files.

mod abandonment;
mod archive;
mod archived_heights;
mod batch_loss;
mod block_writer;
mod cache;
mod catalog;
mod data_log;
mod directory;
mod directory_id;
mod disk;
mod error;
mod evidence_copies;
mod file_check;
mod file_disk;
mod frame;
mod hidden_blocks;
mod index;
mod inventory;
mod layout;
mod log_file;
mod lookup;
mod lost_blocks;
mod manifest;
#[cfg(feature = "simulation")]
mod memory;
mod mirror;
mod open;
mod options;
mod permanent_log;
mod reader;
mod receipt;
mod recovery;
mod reserve;
mod retention;
mod salvage;
mod scrub;
mod sender_index;
mod store;
mod strict_disk;
mod timestamps;
mod unread_frames;
mod vote_log;
mod vote_serial;
mod withdrawn_frames;

pub use abandonment::{AbandonedBlocks, UnopenedDirectory};
pub use archive::{
    ARCHIVE_FORMAT_VERSION, ArchiveError, ArchiveFrame, ArchiveReader, ArchiveWriter, FrameBuilder,
    compress_columns, decompress_columns, export_archive,
};
pub use archived_heights::ArchivedHeights;
pub use data_log::DataLog;
pub use directory::STORAGE_FORMAT_VERSION;
pub use directory_id::DirectoryIds;
pub use disk::{Disk, DiskFile, DiskSpace};
pub use error::StorageError;
pub use evidence_copies::{EvidenceCopyLog, read_evidence_copies};
pub use file_disk::{FileDisk, create_directory};
pub use lookup::{Lookup, Resolution};
pub use lost_blocks::{LOST_BLOCK_TIMEOUT, LostBlockTimer};
#[cfg(feature = "simulation")]
pub use memory::{DiskFault, MemoryDisk};
pub use open::{
    Opened, count_segments_to_rebuild, initialize, must_free_space, open, open_reader,
    open_verified, open_verified_reader, read_epochs, read_evidence,
};
pub use options::{ArchiveLink, Options, SpaceLevel};
pub use reader::BlockReader;
pub use recovery::ReplayReport;
pub use scrub::ScrubCursor;
pub use sender_index::{
    FetchedRun, Listing, ListingQuery, SenderIndexCopy, SenderIndexer, SenderScrubCursor,
};
pub use strict_disk::StrictDisk;
pub use vote_log::VoteLog;
pub use vote_serial::VoteSerial;
