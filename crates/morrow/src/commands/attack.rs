//! `morrow attack`.

use std::sync::Arc;

use anyhow::{Result, bail};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use morrow_adversary::{Behavior, Coalition, MemberSetup, create_adversary};
use morrow_core::Timing;
use morrow_node::Setup;
use morrow_types::ValidatorIndex;

use crate::network::process::NodeArguments;
use crate::output::UsageError;

/// Run one hostile validator in place of an honest one, to test a development network
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeArguments,
    /// What the colluders do
    #[arg(long, value_name = "NAME", value_parser = create_behavior_parser())]
    behavior: Behavior,
    /// The indexes of all hostile validators, including this one
    #[arg(long, value_name = "I,J,...", value_delimiter = ',', required = true)]
    colluders: Vec<u16>,
}

pub fn create_behavior_parser() -> impl TypedValueParser<Value = Behavior> {
    let describe = |behavior: &Behavior| {
        PossibleValue::new(behavior.get_name()).help(behavior.get_description())
    };
    PossibleValuesParser::new(Behavior::ALL.iter().map(describe))
        .try_map(|name| name.parse::<Behavior>())
}

pub fn run(arguments: Arguments) -> Result<()> {
    let setup = arguments.node.load_setup()?;
    let colluders: Vec<_> = arguments
        .colluders
        .into_iter()
        .map(ValidatorIndex)
        .collect();
    check_colluders(&setup, &colluders)?;
    let member = MemberSetup {
        config: setup.create_core_config(false),
        coalition: Arc::new(Coalition::new(
            &setup.network,
            arguments.behavior,
            &colluders,
        )),
        forger: setup.signer.clone(),
        verifier: setup.verifier.clone(),
        timing: Timing::default(),
    };
    tracing::warn!(behavior = %arguments.behavior, "this validator is hostile");
    (arguments.node).run_machine(&setup, |restored, now| {
        create_adversary(member, restored, now)
    })
}

fn check_colluders(
    Setup { network, index, .. }: &Setup,
    colluders: &[ValidatorIndex],
) -> Result<()> {
    if let Some(colluder) = colluders.iter().find(|index| !network.contains(**index)) {
        let count = network.validator_count;
        bail!(UsageError(format!(
            "--colluders has {colluder}, expected indexes below {count}"
        )));
    }
    if !colluders.contains(index) {
        bail!(UsageError(format!(
            "--colluders must include this validator's index, {index}"
        )));
    }
    Ok(())
}
