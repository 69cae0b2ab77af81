//! Downloads of durable blocks from peers, and the record of which heights are still missing.

mod download;
mod download_limit;
mod downloads;
mod history;
mod jobs;

pub(crate) use self::downloads::Downloads;
pub(crate) use self::history::History;
pub(crate) use self::jobs::DownloadOutcome;
