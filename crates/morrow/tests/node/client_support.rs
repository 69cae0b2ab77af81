//! Runs the client commands in a network's directory.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

use crate::support::{TestNetwork, create_command};

impl TestNetwork {
    /// `line` holds the arguments, separated by spaces. Paths start at the network directory.
    pub fn create_client_command(&self, line: &str) -> Command {
        let mut command = create_command(&line.split_whitespace().collect::<Vec<_>>());
        command.current_dir(self.directory.path());
        command
    }

    pub fn run_client(&self, line: &str) -> Output {
        self.create_client_command(line).output().unwrap()
    }

    /// Asserts success and returns each line of the output of `line` with `--json`.
    #[track_caller]
    pub fn run_json(&self, line: &str) -> Vec<Value> {
        let output = self.run_client(&format!("{line} --json"));
        assert!(output.status.success(), "{line}: {output:?}");
        parse_json_lines(&output.stdout)
    }

    /// Runs a Bash script with the test's binary on its search path, and returns its output.
    pub fn run_script(&self, script: &str) -> String {
        let binary_directory = Path::new(env!("CARGO_BIN_EXE_morrow")).parent().unwrap();
        let search_path = format!(
            "{}:{}",
            binary_directory.display(),
            std::env::var("PATH").unwrap()
        );
        let mut shell = Command::new("bash");
        shell
            .args(["-euo", "pipefail", "-c", script])
            .env("PATH", search_path);
        let output = shell.current_dir(&self.directory).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.directory.path().join(name), contents).unwrap();
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        std::fs::read(self.directory.path().join(name)).unwrap()
    }

    /// Returns every ordered transfer. A marker transfer proves that the log was read to its end.
    pub fn read_ordered_transfers(&self) -> Vec<Value> {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let marker = runtime.block_on(self.submit_transfers(1, 0)).remove(0);
        let blocks = self.run_json(&format!(
            "follow --directory . --to-height {}",
            marker.certified.header.height
        ));
        let transfers = blocks
            .iter()
            .flat_map(|block| block["transfers"].as_array().unwrap());
        transfers
            .filter(|transfer| transfer["sequence"] != marker.get_sequence())
            .cloned()
            .collect()
    }
}

pub fn parse_json_lines(bytes: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(bytes)
        .into_iter()
        .map(Result::unwrap)
        .collect()
}
