//! Reading an archive never panics, and only the original blocks verify.

#![no_main]

use std::sync::{Arc, LazyLock};

use morrow_client::ChainVerifier;
use morrow_crypto::GroupVerifier;
use morrow_fuzz::chain::{VALIDATOR, write_records};
use morrow_fuzz::{FIXTURE, apply_edits, create_chain};
use morrow_storage::{ArchiveReader, MemoryDisk, Options, export_archive, open};
use morrow_types::Height;

static ARCHIVE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut opened = open(
        MemoryDisk::new(),
        &FIXTURE.network,
        VALIDATOR,
        Options::default(),
    )
    .unwrap();
    write_records(&mut opened, &create_chain().1);
    let mut bytes = Vec::new();
    export_archive(&opened.reader, Height(1)..=Height(3), &mut bytes).unwrap();
    bytes
});

static VERIFIER: LazyLock<Arc<GroupVerifier>> = LazyLock::new(|| {
    Arc::new(GroupVerifier::new(&FIXTURE.dealing.public.get_group_key()).unwrap())
});

fn verify_archive(bytes: &[u8]) -> Option<()> {
    let mut archive = ArchiveReader::new(bytes, &FIXTURE.network).ok()?;
    let first_height = *archive.get_heights().start();
    let mut chain = ChainVerifier::new(FIXTURE.network, VERIFIER.clone(), first_height);
    while let Some(chunk) = archive.read_chunk().ok()? {
        chain.handle_chunk(chunk).ok()?;
    }
    Some(())
}

/// Returns what lies between the header and the index of a valid archive that starts at height 1.
fn get_block_bytes(archive: &[u8]) -> &[u8] {
    let (version, last_height) = (archive[8], usize::from(archive[52]));
    let index_bytes = if version == 1 { 0 } else { 8 * last_height };
    &archive[60..archive.len() - index_bytes]
}

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let bytes = apply_edits(&ARCHIVE, edits);
    // A lower last height with the later blocks cut off is a valid, shorter archive.
    match verify_archive(&bytes) {
        Some(()) => assert!(ARCHIVE[60..].starts_with(get_block_bytes(&bytes))),
        None => assert_ne!(bytes, *ARCHIVE),
    }
});
