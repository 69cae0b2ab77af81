//! Renders the generated sections of `docs/reference/`. `UPDATE_EXPECT=1` rewrites them.

use std::path::Path;

use clap::CommandFactory;
use morrow_adversary::Behavior;
use morrow_sim::{Weakening, list_scenarios};
use strum::{EnumMessage, VariantArray};

use crate::CommandLine;

/// The basic attacks. Every other behavior refines one of them.
#[rustfmt::skip]
const DEFENCES: [(Behavior, &str); 13] = [
    (Behavior::Silent, "A quorum needs none of them."),
    (Behavior::InvalidShares, "A proof in each vote names all senders at once."),
    (Behavior::OffsetShares, "A batch has secret random weights."),
    (Behavior::OffsetSeed, "The check's weight depends on both signatures."),
    (Behavior::ForgeCertificate, "Each is verified, and its sender is then ignored."),
    (Behavior::Equivocate, "Two quorums share an honest validator."),
    (Behavior::SplitVote, "In the fifth view, a committee picks the block."),
    (Behavior::Overtake, "A late notarization still gets a finalize vote."),
    (Behavior::Censor, "A block that omits an overdue batch gets no votes."),
    (Behavior::WithholdBatches, "An ordered batch has many honest holders."),
    (Behavior::ReplayTransfers, "Duplicates are dropped, and invalid batches refused."),
    (Behavior::Flood, "Each peer has limits."),
    (Behavior::Mixed, "No defence relies on reputation."),
];

/// The flags and results that `morrow-sim/tests/weakenings.rs` checks.
#[rustfmt::skip]
const NAIVE_DESIGNS: [(Weakening, &str, &str); 8] = [
    (Weakening::SummedBatch, "offset-shares --seed 1 --validators 150 --views 3", "P5 `invalid-share-accepted`"),
    (Weakening::SummedCertificate, "offset-seed --seed 1 --validators 31 --views 10", "P3 `wrong-seed`"),
    (Weakening::UnverifiedInterpolation, "invalid-shares --seed 1 --validators 150 --views 3", "P4 `stall`"),
    (Weakening::Bisection, "invalid-shares --seed 1 --validators 150 --views 5", "`view_ms` rises by over half"),
    (Weakening::Quorum2fPlus1, "twins --seed 1 --validators 150 --views 5", "P1 `fork`"),
    (Weakening::NoGuard, "split-vote --seed 2 --validators 31 --views 30", "P4 `five-views`"),
    (Weakening::VoteBeforeSync, "power-loss --seed 1 --validators 7 --views 30", "P1 `conflicting-votes`"),
    (Weakening::AckBeforeDurable, "power-loss --seed 1 --validators 7 --views 30", "P2 `not-durable`"),
];

/// Asserts that `page_name` has the lines of each section between its two marker comments.
fn assert_sections(page_name: &str, sections: &[(&str, Vec<String>)]) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/reference");
    let page = expect_test::expect_file![directory.join(page_name)];
    let mut text = page.data();
    for (name, lines) in sections {
        let marker = format!("<!-- generated: {name} -->");
        let start = text.find(&marker).expect(&marker) + marker.len();
        let end = start + text[start..].find("<!-- end -->").expect(&marker);
        text.replace_range(start..end, &format!("\n\n{}\n\n", lines.join("\n")));
    }
    page.assert_eq(&text);
}

fn join_names(names: impl Iterator<Item = impl ToString>) -> String {
    Vec::from_iter(names.map(|name| format!("`{}`", name.to_string()))).join(", ")
}

#[test]
fn command_page_is_current() {
    let format_line = |command: &clap::Command| {
        let line = format!(
            "- `{}`: {}.",
            command.get_name(),
            command.get_about().unwrap()
        );
        match join_names(command.get_subcommands().map(clap::Command::get_name)) {
            names if names.is_empty() => line,
            names => format!("{line} Subcommands: {names}."),
        }
    };
    let lines = Vec::from_iter(CommandLine::command().get_subcommands().map(format_line));
    assert_sections("cli.md", &[("commands", lines)]);
}

#[test]
fn attack_page_is_current() {
    let scenarios = list_scenarios();
    let mut basic_rows = vec!["| Behavior | Attack | Defence |\n|---|---|---|".to_owned()];
    basic_rows.extend(DEFENCES.map(|(behavior, defence)| {
        let scenario = scenarios.iter().find(|it| it.name == behavior.to_string());
        let attack = scenario
            .unwrap()
            .description
            .trim_start_matches("f validators ");
        format!("| `{behavior}` | {attack} | {defence} |")
    }));

    let is_refinement = |behavior: &&Behavior| DEFENCES.iter().all(|(basic, _)| basic != *behavior);
    let refinements = join_names(Behavior::VARIANTS.iter().filter(is_refinement));

    let fault_scenarios = scenarios
        .iter()
        .filter(|it| it.name.parse::<Behavior>().is_err());
    let fault_lines = fault_scenarios.map(|it| format!("- `{}`: {}", it.name, it.description));

    let mut naive_rows = vec!["| Naive design | Flags | Result |\n|---|---|---|".to_owned()];
    naive_rows.extend(NAIVE_DESIGNS.map(|(weakening, flags, result)| {
        let design = weakening.get_documentation().unwrap();
        format!("| {design} | `--weaken {weakening} --scenario {flags}` | {result} |")
    }));

    assert_sections(
        "attacks.md",
        &[
            ("behaviors", basic_rows),
            ("refinements", vec![refinements]),
            ("faults", fault_lines.collect()),
            ("weakenings", naive_rows),
        ],
    );
}
