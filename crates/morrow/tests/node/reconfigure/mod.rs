//! `morrow reconfigure` on running validators.

mod bad_input;
mod guide;
mod recovery;
mod turnover;

use std::ops::Range;

use crate::support::TestNetwork;

impl TestNetwork {
    /// Runs `reconfigure LINE` for each member, with its id for `{id}`. Returns the last output.
    pub fn run_members(&self, ids: Range<usize>, line: &str) -> String {
        let run_member = |id: usize| {
            let line = line.replace("{id}", &id.to_string());
            self.read_output(&format!(
                "reconfigure {line} --config validator-{id}/config.toml"
            ))
        };
        Vec::from_iter(ids.map(run_member)).pop().unwrap()
    }

    fn read_change_status(&self, channel: &str) -> serde_json::Value {
        self.run_json(&format!(
            "reconfigure status --directory . --channel {channel}"
        ))
        .remove(0)
    }

    pub fn approve_change(&self, ids: Range<usize>, channel: &str) {
        let status = self.read_change_status(channel);
        let digest = status["digest"].as_str().unwrap();
        self.run_members(
            ids,
            &format!("approve --directory . --channel {channel} --digest {digest}"),
        );
    }

    fn count_sharings(&self, id: usize) -> usize {
        let later_count = self
            .get_path(id, "epochs")
            .read_dir()
            .map_or(0, Iterator::count);
        later_count + usize::from(self.get_path(id, "validator.key").exists())
    }
}
