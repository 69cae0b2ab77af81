//! Preloads `disk_shim.c`, which records, fails or blocks the disk calls of a process.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::io::Errno;
use tempfile::TempDir;

use crate::support::wait_until;

/// Compiles the C file `name`, and returns the directory that holds the result as `shim.so`.
pub fn compile_shim(name: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let source = format!("{}/tests/node/{name}", env!("CARGO_MANIFEST_DIR"));
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", &source, "-o", "shim.so"]);
    assert!(compiler.current_dir(&directory).status().unwrap().success());
    directory
}

pub struct DiskShim {
    directory: TempDir,
}

impl DiskShim {
    pub fn compile() -> Self {
        let directory = compile_shim("disk_shim.c");
        Self { directory }
    }

    fn get_trigger_path(&self) -> PathBuf {
        self.directory.path().join("trigger")
    }

    pub fn create_trigger(&self) {
        fs::write(self.get_trigger_path(), "").unwrap();
    }

    pub fn remove_trigger(&self) {
        fs::remove_file(self.get_trigger_path()).unwrap();
    }

    pub fn wait_until_blocked(&self) {
        wait_until("a call blocks", || {
            self.directory.path().join("blocked").exists()
        });
    }

    fn attach_trigger<'a>(&self, command: &'a mut Command, pattern: &str) -> &'a mut Command {
        command
            .env("LD_PRELOAD", self.directory.path().join("shim.so"))
            .env("TRIGGER_PATH", self.get_trigger_path())
            .env("FILE_PATTERN", pattern)
    }

    /// After the trigger, one sync of a path that contains `pattern` fails with `error`.
    pub fn inject_sync_error(&self, mut command: Command, pattern: &str, error: Errno) -> Command {
        self.attach_trigger(&mut command, pattern)
            .env("ERROR_NUMBER", error.raw_os_error().to_string());
        command
    }

    /// While the trigger exists, each `call` ("sync" or "read") on a path that contains `pattern` blocks.
    pub fn inject_blocking(&self, mut command: Command, call: &str, pattern: &str) -> Command {
        self.attach_trigger(&mut command, pattern)
            .env("BLOCKED_CALL", call)
            .env("BLOCKED_PATH", self.directory.path().join("blocked"));
        command
    }

    /// While the trigger exists, each read of a path that contains `pattern` fails with `EIO`.
    pub fn inject_read_errors(&self, mut command: Command, pattern: &str) -> Command {
        self.attach_trigger(&mut command, pattern)
            .env("READ_OUTAGE_PATH", self.get_trigger_path());
        command
    }

    /// Runs `command` to a successful end, and returns its calls as `NAME INODE BYTES`, in order.
    pub fn record_calls(&self, mut command: Command) -> Vec<String> {
        let log = self.directory.path().join("calls");
        fs::write(&log, "").unwrap();
        command.env("LD_PRELOAD", self.directory.path().join("shim.so"));
        let output = command.env("CALL_LOG", &log).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let text = fs::read_to_string(log).unwrap();
        text.lines().map(str::to_owned).collect()
    }
}
