//! The file of evidence, which retention never touches. It is created with the first record.

use morrow_types::Evidence;

use crate::directory::Directory;
use crate::error::Result;
use crate::frame::FrameKind;
use crate::log_file::{LogFile, read_values};

const EVIDENCE_NAME: &str = "evidence.log";

pub(crate) fn read_evidence(directory: &Directory) -> Result<Vec<Evidence>> {
    let values = read_values(directory, EVIDENCE_NAME, FrameKind::Evidence)?;
    Ok(values.map(|(values, _)| values).unwrap_or_default())
}

/// Replaces the file with one that holds `records`, which are durable on return.
pub(crate) fn write_evidence(directory: &Directory, records: &[Evidence]) -> Result<LogFile> {
    LogFile::create(directory, EVIDENCE_NAME, 0, 0, |file| {
        for record in records {
            file.append_value(FrameKind::Evidence, record)?;
        }
        Ok(())
    })
}
