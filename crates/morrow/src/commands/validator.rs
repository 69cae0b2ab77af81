//! `morrow validator`.

use morrow_core::{ManagerSetup, Validator};

use crate::network::process::NodeArguments;
use crate::output::print_line;

/// Run one validator in the foreground
///
/// It serves gRPC for clients, and /healthz, /readyz, /safez, /metrics and a status page over HTTP.
/// SIGTERM or SIGINT stops it cleanly. SIGHUP reloads certificates, clients and peer addresses.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Distrust the vote log. Required once after the data directory was restored from a backup
    ///
    /// A restart does not undo it. If more than f validators are recovering at once, the network
    /// stops until `morrow recover` starts a new generation.
    #[arg(long)]
    recover: bool,
    /// Vote in no earlier epoch. Pass the network's epoch if this validator has missed a change
    ///
    /// Until it learns of the change, its votes could help departed members to fork the log.
    #[arg(long, value_name = "EPOCH", default_value_t = 0)]
    min_epoch: u64,
    /// Check the configuration, genesis, keys and certificates, and exit. It is safe while the
    /// validator runs
    #[arg(long)]
    check: bool,
    /// Like --check, and also check that this binary speaks protocol VERSION and could take over the
    /// data directory. A running validator calls this on each later binary
    #[arg(long, value_name = "VERSION")]
    check_protocol: Option<u32>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if let Some(version) = arguments.check_protocol {
        return crate::upgrade::report_takeover_check(&arguments.node, version);
    }
    // Any later step can fail or be interrupted, and the next start has no flag.
    if arguments.recover && !arguments.check {
        arguments.node.mark_votes_lost()?;
    }
    if arguments.check {
        let setup = arguments.node.load_setup()?;
        morrow_node::check_setup(&setup)?;
        return print_line(format_args!(
            "The configuration of validator {} is valid",
            setup.index
        ));
    }
    arguments.node.run_machine(|setup| {
        Ok(ManagerSetup {
            recover: arguments.recover,
            min_epoch: arguments.min_epoch,
            ..setup.create_manager_setup(Box::new(|start| Box::new(Validator::new(start))))
        })
    })
}
