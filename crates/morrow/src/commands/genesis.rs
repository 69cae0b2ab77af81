//! `morrow genesis`.

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::{join_all, select_ok};
use morrow_client::{Client, ClientConfig, Connector, check_generation_id, is_recent};
use morrow_crypto::Digest;
use morrow_types::{Genesis, TrustTable, get_fault_count};
use serde_json::json;

use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::output::{print_json, print_line};

/// Maintain the genesis file of a client, an observer or an offline verifier
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add the network's later group keys to a genesis file, or accept a new generation
    ///
    /// The previous key certifies each new one, so the nodes need not be trusted. A generation can
    /// withdraw blocks, so it is added only if --accept-generation names it.
    #[command(after_long_help = include_str!("help/genesis_update.txt"))]
    Update(UpdateArguments),
}

#[derive(clap::Args)]
struct UpdateArguments {
    /// Continue in this generation. Confirm the id with the network's admins first
    #[arg(long, value_name = "ID")]
    accept_generation: Option<Digest>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Command::Update(arguments) = arguments.command;
    let path = arguments.connection.get_genesis_path();
    let (current, _) = arguments.connection.load_genesis()?;
    let connectors = arguments.connection.nodes.get_connectors()?;
    let updated = run_async(1, async {
        let genesis = match arguments.accept_generation {
            Some(id) => accept_generation(&current, id, &connectors).await?,
            None => current.clone(),
        };
        add_keys(genesis, connectors).await
    });
    let (updated, is_current) =
        updated.with_context(|| format!("{} was not changed", path.display()))?;
    let (table, has_changed) = (updated.to_trust_table()?, updated != current);
    if has_changed {
        morrow_ceremony::replace_genesis_file(&path, &updated)
            .with_context(|| format!("cannot replace {}", path.display()))?;
    }
    let (row, kept_height) = (table.get_last_row(), table.get_kept_height());
    if !is_current {
        let message = format!(
            "{} has the group key of epoch {}, but may lack later ones, because no listed node has a recent block. Update the node list, or repeat this command once the network runs",
            path.display(),
            row.epoch
        );
        // A generation can be accepted before its first block.
        ensure!(arguments.accept_generation.is_some(), message);
        tracing::warn!("{message}");
    }
    if arguments.json {
        return print_json(&json!({
            "has_changed": has_changed,
            "generation": row.generation,
            "kept_height": kept_height,
            "key_epoch": row.epoch,
            "key_first_height": row.first_height,
        }));
    }
    if row.generation != current.to_network().generation {
        print_line(format_args!(
            "Accepted generation {}. Earlier receipts above height {kept_height} no longer verify",
            row.generation
        ))?;
    }
    print_line(format_args!(
        "{} {} the group key of epoch {}, which certifies from height {}",
        path.display(),
        if has_changed {
            "now has"
        } else {
            "already has"
        },
        row.epoch,
        row.first_height
    ))
}

async fn accept_generation(
    current: &Genesis,
    id: Digest,
    connectors: &[Connector],
) -> Result<Genesis> {
    let mut table = current.to_trust_table()?;
    if table.contains_generation(id) {
        return Ok(current.clone());
    }
    let calls = connectors
        .iter()
        .map(|it| Box::pin(fetch_generations(current.clone(), id, it)));
    let (genesis, _) = select_ok(calls)
        .await
        .with_context(|| format!("no node proves generation {id}"))?;
    ensure!(
        table.merge(&genesis.to_trust_table()?)?,
        "generation {id} is older than the file's generation {}",
        table.get_generation()
    );
    Ok(genesis)
}

/// Adds the generations up to `id`. Each document names its parent's id, so `id` covers them all.
async fn fetch_generations(
    mut genesis: Genesis,
    id: Digest,
    connector: &Connector,
) -> Result<Genesis> {
    let mut after_ms = 0;
    while let Some(signed) = connector.get_generation(after_ms).await? {
        let (generation, table) = (&signed.generation, genesis.to_trust_table()?);
        ensure!(
            generation.min_timestamp_ms > after_ms,
            "{} repeats a generation",
            connector.get_url()
        );
        after_ms = generation.min_timestamp_ms;
        if table.contains_generation(generation.compute_id()) {
            continue;
        }
        // After two restores of one backup, the file has a sibling of the new generation.
        while let Some(last) = genesis
            .generations
            .pop_if(|it| it.generation.compute_id() != generation.parent)
        {
            let sibling_id = last.generation.compute_id();
            genesis.trust.retain(|row| row.generation != sibling_id);
        }
        genesis = genesis.with_generation(signed, &genesis.create_verifier()?)?;
        if genesis.to_network().generation == id {
            return Ok(genesis);
        }
    }
    bail!("{} does not have it", connector.get_url())
}

/// What one node proves and reports.
struct NodeKeys {
    table: TrustTable,
    is_ready: bool,
    has_recent_block: bool,
}

/// Asks every node separately, so that a second chain of keys is noticed whichever answers first.
/// Also returns whether the last key is current, which a departed or lagging member cannot show.
async fn add_keys(genesis: Genesis, connectors: Vec<Connector>) -> Result<(Genesis, bool)> {
    let (network, verifier) = (genesis.to_network(), genesis.create_verifier()?);
    let fetch_table = async |connector: &Connector| {
        let verifier = verifier.clone();
        let status = connector.get_status().await?;
        ensure!(
            status.network_id[..] == network.id.0,
            "{} is not in network {}",
            connector.get_url(),
            network.id
        );
        check_generation_id(&status.generation, &network)
            .map_err(|reason| anyhow!("{}: {reason}", connector.get_url()))?;
        connector.get_handover(None, &network, &verifier).await?;
        let header = connector.fetch_header(None, &network, &verifier).await;
        Ok(NodeKeys {
            table: verifier.get_table(),
            is_ready: status.is_ready,
            has_recent_block: header.is_ok_and(|it| is_recent(&network, &it)),
        })
    };
    let results = join_all(connectors.iter().map(fetch_table)).await;
    let answers = Vec::from_iter(results.iter().flatten());
    for answer in &answers {
        (verifier.merge_table(&answer.table))
            .context("the nodes prove different group keys, so retired shares have been misused")?;
    }
    let genesis = genesis.with_trust_table(&verifier.get_table());
    let client = Client::from_connectors(
        network,
        verifier.into(),
        connectors,
        ClientConfig::default(),
    )?;
    client.check_generation().await?;
    for error in results.iter().filter_map(|it| it.as_ref().err()) {
        tracing::warn!("{error:#}");
    }
    ensure!(!answers.is_empty(), "no node has proven its latest epoch");
    // Readiness decides if the local clock is wrong.
    let is_current = answers.iter().any(|it| it.has_recent_block)
        || answers.iter().filter(|it| it.is_ready).count() > get_fault_count(results.len());
    Ok((genesis, is_current))
}
