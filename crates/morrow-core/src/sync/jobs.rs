//! The jobs that verify a downloaded block.

use morrow_types::{BlockBody, CertifiedHeader, Height, LogHeader, TransferList};

use crate::io::{Context, Priority};

pub(crate) enum DownloadOutcome {
    Header { height: Height, is_valid: bool },
    Body(Height, Option<BlockBody>),
}

pub(super) fn start_header_check(io: &mut Context, certified: CertifiedHeader) {
    io.start_job(Priority::Bulk, move |worker| {
        worker.work.certificate_count = 1;
        DownloadOutcome::Header {
            height: certified.header.height,
            is_valid: worker.verify_header(&certified),
        }
    });
}

pub(super) fn start_body_check(io: &mut Context, header: LogHeader, chunks: Vec<TransferList>) {
    io.start_job(Priority::Bulk, move |worker| {
        worker.work.hashed_bytes = header.transfer_bytes as usize;
        worker.work.sequenced_count = header.transfer_count as usize;
        DownloadOutcome::Body(header.height, BlockBody::from_chunks(&header, chunks).ok())
    });
}
