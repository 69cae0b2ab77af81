//! The roster file, which lists the founders' cards.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_dkg::{Card, Roster, RosterFile};
use morrow_keys::create_public_file;
use morrow_types::{LaneSettings, Parameters};

use crate::files::{format_json, load_json};

/// Assembles the cards, whose order sets the validator indexes, and writes the roster to `output_path`.
pub fn create_roster(
    card_paths: &[PathBuf],
    parameters: Parameters,
    lanes: Option<LaneSettings>,
    quorum: Option<u16>,
    output_path: &Path,
) -> Result<Roster> {
    let members: Vec<_> = card_paths
        .iter()
        .map(|path| load_card(path))
        .collect::<Result<_>>()?;
    let roster = Roster::new(RosterFile {
        format_version: members.first().context("no card was given")?.format_version,
        parameters,
        lanes,
        members,
        quorum,
    })?;
    roster.check_writable()?;
    create_public_file(output_path, format_json(&roster.get_file())?)?;
    Ok(roster)
}

/// Lists everything that the ceremony id covers, and then that id.
pub fn describe_roster(roster: &Roster) -> Result<String> {
    let file = roster.get_file().context("the roster is for a change")?;
    let cards = file.members.iter().enumerate();
    let mut lines = Vec::from_iter(cards.map(|(index, card)| {
        format!(
            "{index:3}  {}  {}  {}",
            card.identity, card.name, card.address
        )
    }));
    lines.push(format!(
        "Parameters: {}",
        serde_json::to_string(&file.parameters)?
    ));
    lines.push(format!("Quorum: {}", roster.get_quorum()));
    if let Some(lanes) = &file.lanes {
        lines.push(format!("Lanes: {}", serde_json::to_string(lanes)?));
    }
    lines.push(format!("Ceremony id: {}", roster.get_id()));
    Ok(lines.join("\n"))
}

/// Reads and validates a roster file.
pub fn load_roster(path: &Path) -> Result<Arc<Roster>> {
    load_json(path, "roster", |file| Ok(Arc::new(Roster::new(file)?)))
}

pub(crate) fn load_card(path: &Path) -> Result<Card> {
    load_json(path, "card", |card: Card| {
        Ok(card.validate().map(|()| card)?)
    })
}
