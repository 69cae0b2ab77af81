//! The first ceremony, which creates the group key and genesis. `docs/ceremony.md` is the manual.

mod finish;
mod roster;

use std::path::{Path, PathBuf};

use anyhow::Result;
use morrow_crypto::Digest;
use morrow_dkg::{Card, MessageSet, Participant, Roster, Round, StepOptions};
use morrow_types::{Genesis, ValidatorIndex};
use serde::Serialize;

pub use self::finish::{FinishedCeremony, finish_ceremony};
pub use self::roster::{create_roster, describe_roster, load_roster};
use crate::channel::Channel;
use crate::member_config::parse_address;
use crate::member_directory::{MemberDirectory, MemberState};
use crate::step::advance_member;
use crate::{InvalidArgument, Report};

/// What [`verify_genesis`] has checked.
#[derive(Serialize)]
pub struct Verification {
    /// The digest of the roster.
    pub ceremony_id: Digest,
    /// The digest of the decided transcript.
    pub transcript: Digest,
    /// The digest of genesis.
    pub network_id: Digest,
    /// The number of dealings in the transcript.
    pub dealer_count: usize,
}

/// Creates a member's private `directory` with its secret, and returns its card with the card's path.
pub fn create_card(directory: &Path, name: &str, address: &str) -> Result<(Card, PathBuf)> {
    parse_address(address)?;
    let directory = MemberDirectory::create(directory)?;
    let card = Card::create(&directory.load_or_create_secret()?, name, address)
        .map_err(|error| InvalidArgument(error.to_string()))?;
    directory.save_card(&card).map(|path| (card, path))
}

/// Commits a member's `directory` to `roster`, whose id the caller has confirmed. Returns its index.
pub fn join_ceremony(directory: &Path, roster: &Roster) -> Result<ValidatorIndex> {
    let directory = MemberDirectory::open(directory)?;
    let participant = Participant::new(roster, directory.load_secret()?)?;
    directory.save_roster(roster)?;
    Ok(participant.get_index())
}

/// Writes whatever the member in `directory` owes to `channel`.
pub fn step_ceremony(directory: &Path, channel: &Path, options: StepOptions) -> Result<Report> {
    let (mut state, participant) = MemberState::load_founder(directory)?;
    let channel = Channel::read(channel, &mut state.message_set)?;
    advance_member(&mut state, participant.as_ref(), &channel, options)
}

/// Describes `round`, or else the last one with approvals from f + 1 members.
pub fn read_status(roster_path: &Path, channel: &Path, round: Option<Round>) -> Result<Report> {
    let mut message_set = MessageSet::new(load_roster(roster_path)?);
    let channel = Channel::read(channel, &mut message_set)?;
    Ok(Report::new(
        &message_set,
        &channel,
        round.unwrap_or_else(|| message_set.get_round()),
    ))
}

/// Checks, from public files alone, that a genesis is the result of a ceremony.
pub fn verify_genesis(
    roster_path: &Path,
    channel: &Path,
    genesis_path: &Path,
) -> Result<Verification> {
    let (genesis, _) = Genesis::load(genesis_path)?;
    let mut message_set = MessageSet::new(load_roster(roster_path)?);
    Channel::read(channel, &mut message_set)?;
    Ok(Verification {
        dealer_count: message_set.audit_genesis(&genesis)?,
        ceremony_id: message_set.get_roster().get_id(),
        transcript: genesis.transcript,
        network_id: genesis.to_network().id,
    })
}
