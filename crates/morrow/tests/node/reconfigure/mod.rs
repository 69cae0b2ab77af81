//! `morrow reconfigure` on running validators.

mod approvals;
mod backups;
mod bad_input;
mod cards;
mod group_keys;
mod guide;
mod identities;
mod joiners;
mod key_files;
mod published;
mod quorum;
mod recovery;
mod retired_shares;
mod status;
mod turnover;
mod upgrade;

use std::ops::Range;

use morrow_ceremony::reconfigure::compute_confirmation_code;
use morrow_dkg::ChangeFile;
use rustix::process::Signal;

use crate::support::{TestNetwork, assert_failure, wait_until};

impl TestNetwork {
    fn terminate_validators(&mut self, ids: Range<usize>) {
        for id in ids {
            self.stop_validator(id, Signal::TERM);
        }
    }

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
        let digest = self.read_digest(channel);
        let file: ChangeFile =
            serde_json::from_slice(&self.read_file(&format!("{channel}/change.json"))).unwrap();
        let codes = file.cards.iter().map(compute_confirmation_code);
        let flags = String::from_iter(codes.map(|code| format!(" --confirm {code}")));
        self.run_members(
            ids,
            &format!("approve --directory . --channel {channel} --digest {digest}{flags}"),
        );
    }

    fn read_digest(&self, channel: &str) -> String {
        self.read_change_status(channel)["digest"]
            .as_str()
            .unwrap()
            .to_owned()
    }

    /// Writes the founders' cards to `ID.json`, and proposes and approves a change with them.
    fn approve_refresh(&self, channel: &str) {
        self.run_members(0..4, "card --directory . --output {id}.json");
        self.read_output(&format!(
            "reconfigure propose --directory . --channel {channel} 0.json 1.json 2.json 3.json"
        ));
        self.approve_change(0..4, channel);
    }

    fn complete_ceremony(&self, ids: Range<usize>, channel: &str) {
        let line = format!("step --channel {channel}");
        wait_until("the key ceremony completes", || {
            self.run_members(ids.clone(), &line).contains("Complete")
        });
    }

    /// Activates a change that keeps the shares, and waits until every founder has stored a later block.
    pub fn change_parameters(&self, channel: &str) {
        self.read_output(&format!(
            "reconfigure propose --directory . --channel {channel} --lane-weight 0=2 --data-budget 60000000"
        ));
        self.approve_change(0..4, channel);
        self.run_members(0..4, &format!("ready --channel {channel}"));
        self.read_output(&format!(
            "reconfigure submit --directory . --channel {channel} --wait 90"
        ));
        let get_height = |id| self.get_metric(id, "morrow_durable_height");
        let height = (0..4).map(get_height).fold(0.0, f64::max);
        wait_until("every founder has the handover", || {
            (0..4).all(|id| get_height(id) > height)
        });
    }

    #[track_caller]
    fn assert_member_failure(&self, id: usize, line: &str, expected: &str) {
        let line = format!("reconfigure {line} --config validator-{id}/config.toml");
        assert_failure(&self.run_client(&line), 1, expected);
    }

    fn count_dealings(&self, channel: &str) -> usize {
        self.run_script(&format!("find {channel} -name 'dealing-*'"))
            .lines()
            .count()
    }

    fn count_card_secrets(&self, id: usize) -> usize {
        self.get_path(id, "cards").read_dir().unwrap().count()
    }

    /// Returns the sorted names, without a card's epoch and key. `find` fails if the validator erases a directory meanwhile.
    fn list_secret_files(&self, id: usize) -> String {
        self.run_script(&format!(
            "find validator-{id} -name '*.key' -printf '%f\\n' | sed -E 's/-[0-9]+-[0-9a-f]{{96}}//' | sort || echo interrupted"
        ))
    }

    #[track_caller]
    pub fn wait_until_only_current_secrets_remain(&self, id: usize) {
        wait_until("one share and the two recorded cards remain", || {
            self.list_secret_files(id) == "card.key\nnext-card.key\nvalidator.key\n"
        });
    }

    pub fn count_sharings(&self, id: usize) -> usize {
        let later_count = self
            .get_path(id, "epochs")
            .read_dir()
            .map_or(0, Iterator::count);
        later_count + usize::from(self.get_path(id, "validator.key").exists())
    }
}
