//! `morrow dkg roster`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_dkg::{Card, Roster, RosterFile};
use morrow_node::create_public_file;
use morrow_types::read_text_file;

use crate::network::ParameterArguments;
use crate::output::print_line;

/// Assemble the cards into a roster, and print the ceremony id. Anyone can do this
#[derive(clap::Args)]
pub struct Arguments {
    /// The roster file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    parameters: ParameterArguments,
    /// One card per member. Their order sets the validator indexes
    #[arg(required = true, value_name = "CARD")]
    cards: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let members: Vec<_> =
        (arguments.cards.iter().map(|path| load_card(path))).collect::<Result<_>>()?;
    let roster = Roster::new(RosterFile {
        format_version: members[0].format_version,
        parameters: arguments.parameters.get_parameters()?,
        lanes: arguments.parameters.get_lane_settings(members.len())?,
        members,
    })?;
    create_public_file(&arguments.output, format_json(&roster.get_file())?)?;
    print_roster(&roster)
}

pub fn print_roster(roster: &Roster) -> Result<()> {
    let file = roster.get_file().context("the roster is for a resharing")?;
    for (index, card) in file.members.iter().enumerate() {
        print_line(format_args!(
            "{index:3}  {}  {}  {}",
            card.identity, card.name, card.address
        ))?;
    }
    let parameters = serde_json::to_string(&file.parameters)?;
    print_line(format_args!("Parameters: {parameters}"))?;
    if let Some(lanes) = &file.lanes {
        print_line(format_args!("Lanes: {}", serde_json::to_string(lanes)?))?;
    }
    print_line(format_args!("Ceremony id: {}", roster.get_id()))
}

pub fn load_roster(path: &Path) -> Result<Arc<Roster>> {
    let text = read_text_file(path)?;
    let parse = || anyhow::Ok(Arc::new(Roster::new(serde_json::from_str(&text)?)?));
    parse().with_context(|| format!("invalid roster {}", path.display()))
}

pub fn format_json(value: &impl serde::Serialize) -> Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

fn load_card(path: &Path) -> Result<Card> {
    let text = read_text_file(path)?;
    let parse = || {
        let card: Card = serde_json::from_str(&text)?;
        card.validate()?;
        anyhow::Ok(card)
    };
    parse().with_context(|| format!("invalid card {}", path.display()))
}
