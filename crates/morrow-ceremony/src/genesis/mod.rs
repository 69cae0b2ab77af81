//! The first ceremony, which creates the group key and genesis. `docs/operate/ceremony.md` is the manual.

mod finish;
mod roster;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use morrow_crypto::Digest;
use morrow_dkg::{Card, MessageSet, Participant, Roster, Round, StepOptions};
use morrow_keys::ValidatorKeys;
use morrow_node::{CONFIG_FILE_NAME, Config};
use morrow_types::{Genesis, ValidatorIndex};
use serde::Serialize;

pub use self::finish::{FinishedCeremony, finish_ceremony};
pub(crate) use self::roster::load_card;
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

/// Writes whatever the member in `directory` owes to `channel`. A member that has finished takes its
/// secret from the validator at `config_path`, or else from the one that `finish` wrote.
pub fn step_ceremony(
    directory: &Path,
    channel: &Path,
    config_path: Option<&Path>,
    options: StepOptions,
) -> Result<Report> {
    let (mut state, mut participant) = MemberState::load_founder(directory)?;
    let channel = Channel::read(channel, &mut state.message_set)?;
    // Even without its secret, the member restores the files that the channel has lost.
    let mut blocking_condition = None;
    if participant.is_none() && !state.message_set.is_complete() {
        match load_finished_participant(&state, config_path) {
            Ok(loaded) => participant = Some(loaded),
            Err(error) => {
                blocking_condition = Some(format!(
                    "this member's secret is in its validator's key file, so pass that validator's --config: {error:#}"
                ));
            }
        }
    }
    let mut report = advance_member(&mut state, participant.as_ref(), &channel, options)?;
    report.blocking_condition = report.blocking_condition.or(blocking_condition);
    Ok(report)
}

fn load_finished_participant(
    state: &MemberState,
    config_path: Option<&Path>,
) -> Result<Participant> {
    let default_path = state
        .directory
        .read_output_directory()?
        .join(CONFIG_FILE_NAME);
    let config = Config::load(config_path.unwrap_or(&default_path))?;
    let keys = ValidatorKeys::load(&config.key_file, config.sealing.as_ref())?;
    let secret = (keys.ceremony_secret)
        .with_context(|| format!("{} has no ceremony_secret", config.key_file.display()))?;
    // With another member's secret, this directory's messages would not prevent a second signature.
    ensure!(
        secret.derive_identity().public_key() == state.directory.load_card()?.identity,
        "{} belongs to another member",
        config.key_file.display()
    );
    Ok(Participant::new(state.message_set.get_roster(), secret)?)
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
