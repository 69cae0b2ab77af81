//! Checks the installed binaries of later protocol versions, and decides when to switch to one.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::FutureExt;
use morrow_crypto::Digest;
use serde::Serialize;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::get_protocol_version;
use super::installation::Installation;
use super::release::{Release, ReleaseError};
use crate::Setup;
use crate::lock::Mutex;
use crate::snapshot::{Snapshot, SnapshotCell};
use crate::threads::{Supervisor, ThreadClass};

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// How often the epoch is read while a later binary is installed. It adds to an upgrade's pause.
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The state of one later binary.
#[derive(Clone, Serialize)]
pub struct ReleaseReport {
    protocol_version: u32,
    /// Whether the current epoch or a pending change names the version.
    is_required: bool,
    /// See [`ReleaseError::get_name`]. `None` if the binary could take over.
    problem: Option<&'static str>,
    cause: Option<String>,
}

/// The state of each later binary that is installed or required, ascending by version.
#[derive(Clone, Default)]
pub struct ReleaseReports(Arc<Mutex<Vec<ReleaseReport>>>);

impl ReleaseReports {
    pub fn list_reports(&self) -> Vec<ReleaseReport> {
        self.0.lock().clone()
    }

    /// Returns the versions whose binaries could take over.
    pub fn list_usable_versions(&self) -> Vec<u32> {
        let reports = self.0.lock();
        let usable = reports.iter().filter(|report| report.problem.is_none());
        usable.map(|report| report.protocol_version).collect()
    }

    /// A result counts only once the monitor has seen the change, and so has repeated the check.
    pub fn can_switch_to(&self, protocol_version: u32) -> bool {
        (self.0.lock().iter()).any(|report| {
            report.protocol_version == protocol_version
                && report.is_required
                && report.problem.is_none()
        })
    }

    /// Returns the problem of the lowest version that has one.
    pub fn find_problem(&self) -> Option<&'static str> {
        self.0.lock().iter().find_map(|report| report.problem)
    }
}

/// The protocol versions that the validator's verified state names.
#[derive(Default, PartialEq)]
struct RequiredVersions {
    current: u32,
    /// By the digest of each pending configuration.
    pending: BTreeMap<Digest, u32>,
}

impl RequiredVersions {
    fn from_snapshot(snapshot: &Snapshot) -> Self {
        let packages = snapshot.status.packages.iter();
        Self {
            // The validator enters an epoch only after it has synced the handover.
            current: snapshot.membership.configuration.change.protocol_version,
            pending: packages
                .map(|it| (it.digest, it.protocol_version))
                .collect(),
        }
    }

    fn to_set(&self) -> BTreeSet<u32> {
        self.pending
            .values()
            .copied()
            .chain([self.current])
            .collect()
    }
}

/// Changes whenever a file is replaced or written, or gets another mode or owner.
#[derive(PartialEq)]
struct FileStamp {
    inode: (u64, u64),
    length: u64,
    changed_at: (i64, i64),
}

impl FileStamp {
    fn read(path: &Path) -> Option<Self> {
        let metadata = path.metadata().ok()?;
        Some(Self {
            inode: (metadata.dev(), metadata.ino()),
            length: metadata.len(),
            changed_at: (metadata.ctime(), metadata.ctime_nsec()),
        })
    }
}

/// What a check has examined. Its result is void once any of this differs.
#[derive(PartialEq)]
struct CheckInputs {
    release: Release,
    is_trusted: bool,
    /// Of the binary, the configuration file and genesis.
    stamps: [Option<FileStamp>; 3],
}

enum CheckState {
    Due,
    Running(AbortOnDropHandle<Result<(), ReleaseError>>),
    Finished(Instant),
}

struct Candidate {
    inputs: CheckInputs,
    state: CheckState,
    /// It stays in force while the check is repeated.
    result: Result<(), ReleaseError>,
}

impl Candidate {
    fn new(inputs: CheckInputs) -> Self {
        Self {
            inputs,
            state: CheckState::Due,
            result: Err(ReleaseError::Unchecked),
        }
    }

    /// Repeating such a check with unchanged inputs could lock the token.
    fn is_access_denied(&self) -> bool {
        (self.result.as_ref()).is_err_and(ReleaseError::is_access_denied)
    }

    /// A check also depends on the keys and the data. It unseals the keys, so it is repeated rarely
    /// unless an upgrade waits for it.
    fn get_check_interval(&self, is_required: bool) -> Duration {
        if self.is_access_denied() {
            return Duration::MAX;
        }
        Duration::from_secs(match (is_required, self.result.is_ok()) {
            (true, false) => 5,
            (true, true) | (false, false) => 60,
            (false, true) => 3600,
        })
    }

    /// Starts a check that is due, or takes the result of one that has ended.
    fn advance_check(&mut self, arguments: &[OsString], is_required: bool) -> Result<()> {
        let interval = self.get_check_interval(is_required);
        match &mut self.state {
            CheckState::Finished(time) if time.elapsed() < interval => {}
            CheckState::Due | CheckState::Finished(_) => {
                let (release, arguments) = (self.inputs.release.clone(), arguments.to_vec());
                let task = tokio::spawn(async move { release.run_check(&arguments).await });
                self.state = CheckState::Running(AbortOnDropHandle::new(task));
            }
            CheckState::Running(task) => {
                if let Some(result) = task.now_or_never() {
                    self.record_result(result?);
                }
            }
        }
        Ok(())
    }

    fn record_result(&mut self, result: Result<(), ReleaseError>) {
        let previous_cause = self.describe_problem();
        (self.result, self.state) = (result, CheckState::Finished(Instant::now()));
        let path = self.inputs.release.get_path().display();
        match self.describe_problem() {
            cause if cause == previous_cause => {}
            Some(cause) => tracing::error!(cause, "this validator is not prepared for an upgrade"),
            None => tracing::info!(%path, "the binary of a later protocol has passed its check"),
        }
    }

    fn describe_problem(&self) -> Option<String> {
        let error = self.result.as_ref().err()?;
        Some(self.inputs.release.describe_error(error))
    }
}

pub struct ReleaseMonitor {
    setup: Arc<Setup>,
    snapshot: SnapshotCell,
    /// The arguments with which a later binary would be executed.
    arguments: Vec<OsString>,
    installation: Installation,
    required: RequiredVersions,
    candidates: BTreeMap<u32, Candidate>,
}

impl ReleaseMonitor {
    /// Starts the monitor's thread. It sends the release that must replace this process, once the
    /// current epoch requires one that has passed its check.
    pub fn spawn(
        supervisor: &Supervisor,
        runtime: &'static tokio::runtime::Handle,
        setup: Arc<Setup>,
        snapshot: SnapshotCell,
        arguments: Vec<OsString>,
    ) -> Result<oneshot::Receiver<Release>> {
        let monitor = Self {
            installation: Installation::from_config(&setup.config)?,
            setup,
            snapshot,
            arguments,
            required: RequiredVersions::default(),
            candidates: BTreeMap::new(),
        };
        let (sender, receiver) = oneshot::channel();
        supervisor.spawn("releases", ThreadClass::Data, move || {
            let release = runtime.block_on(monitor.wait_for_upgrade())?;
            // A validator that is already stopping has dropped the receiver.
            let _ = sender.send(release);
            Ok(())
        })?;
        Ok(receiver)
    }

    async fn wait_for_upgrade(mut self) -> Result<Release> {
        let mut next_scan_at = Instant::now();
        loop {
            let is_scan_due = self.update_required_versions() || Instant::now() >= next_scan_at;
            if is_scan_due {
                self.scan_files();
                next_scan_at = Instant::now() + SCAN_INTERVAL;
            }
            let required = self.required.to_set();
            for (version, candidate) in &mut self.candidates {
                // A check that started between scans could examine a file that its stamps do not
                // describe. The next scan would then repeat it, even after a wrong PIN.
                if is_scan_due || matches!(candidate.state, CheckState::Running(_)) {
                    candidate.advance_check(&self.arguments, required.contains(version))?;
                }
            }
            self.publish_reports();
            if let Some(candidate) = self.candidates.get(&self.required.current)
                && candidate.result.is_ok()
            {
                let release = candidate.inputs.release.clone();
                let path = release.get_path().display();
                tracing::info!(%path, "switching to the binary of the epoch's protocol version");
                return Ok(release);
            }
            let interval = if self.candidates.is_empty() {
                SCAN_INTERVAL
            } else {
                EPOCH_POLL_INTERVAL
            };
            tokio::time::sleep(interval).await;
        }
    }

    /// Returns whether they have changed.
    fn update_required_versions(&mut self) -> bool {
        let required = RequiredVersions::from_snapshot(&self.snapshot.get());
        // A later binary may refuse to take over because of any pending change, or of the log up to
        // the handover. Once it has run, the earlier binary cannot return.
        if required.current != self.required.current
            || (required.pending.keys()).any(|digest| !self.required.pending.contains_key(digest))
        {
            self.candidates.retain(|_, it| it.is_access_denied());
        }
        std::mem::replace(&mut self.required, required) != self.required
    }

    /// Lists the binaries again, and discards each result whose inputs have changed.
    fn scan_files(&mut self) {
        // A file that does not load has another stamp, and the next check reports its error.
        if self.setup.config_path.is_file()
            && let Ok(installation) = Installation::load(&self.setup.config_path)
        {
            self.installation = installation;
        }
        let versions = &self.installation.list_versions() | &self.required.to_set();
        let mut previous = std::mem::take(&mut self.candidates);
        for &version in versions.range(get_protocol_version() + 1..) {
            let release = self.installation.get_release(version);
            let paths = [
                release.get_path(),
                &self.setup.config_path,
                &self.setup.config.genesis,
            ];
            let inputs = CheckInputs {
                stamps: paths.map(FileStamp::read),
                is_trusted: release.check_path().is_ok(),
                release,
            };
            let unchanged = previous.remove(&version).filter(|it| it.inputs == inputs);
            (self.candidates).insert(version, unchanged.unwrap_or_else(|| Candidate::new(inputs)));
        }
    }

    fn publish_reports(&self) {
        let required = self.required.to_set();
        let reports = (self.candidates.iter()).map(|(version, candidate)| ReleaseReport {
            protocol_version: *version,
            is_required: required.contains(version),
            problem: candidate.result.as_ref().err().map(ReleaseError::get_name),
            cause: candidate.describe_problem(),
        });
        *self.setup.releases.0.lock() = reports.collect();
    }
}
