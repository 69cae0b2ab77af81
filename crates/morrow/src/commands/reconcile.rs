//! `morrow reconcile`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::join_all;
use morrow_client::{Client, ClientConfig};
use morrow_payments::{LogImport, LogSpan, Payer, PayerConfig, Reference, StateFile};
use morrow_types::LogVerifier;
use serde_json::json;

use crate::client::account::AccountArguments;
use crate::client::archive_file::ArchiveFile;
use crate::client::connection::ConnectionArguments;
use crate::client::result::read_receipt_file;
use crate::client::run_async;
use crate::output::{print_json, print_line};

/// Bring a key's state file up to date with the log, without paying anything
///
/// It adds the payments that the file lacks, removes the attempts that expired, and lists the
/// references whose result is still unknown.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("offline").multiple(true))]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    /// Skip the blocks that every listed node has pruned. You confirm that no other state file paid in them
    #[arg(long, conflicts_with = "offline")]
    skip_pruned: bool,
    /// Pay on this network from now on. You confirm that the file has the earlier networks' payments
    #[arg(long)]
    switch_network: bool,
    /// Accept the key's transfers with unknown random ids. You confirm that they paid no reference
    #[arg(long)]
    ignore_unknown_ids: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Read an archive. Repeat the flag for several, oldest first
    #[arg(long, value_name = "FILE", group = "offline", help_heading = OFFLINE_HEADING)]
    archive: Vec<PathBuf>,
    /// Record a receipt file
    #[arg(long, value_name = "FILE", group = "offline", help_heading = OFFLINE_HEADING)]
    receipt: Vec<PathBuf>,
    /// Forget an attempt with an unknown result. You confirm that its id was not and will not be ordered
    #[arg(long, value_name = "REFERENCE", group = "offline", help_heading = OFFLINE_HEADING)]
    assume_unpaid: Vec<Reference>,
    /// Name a payment of release 0.2.0 that the file lacked. You confirm that it had this spelling
    #[arg(long, value_name = "REFERENCE", group = "offline", help_heading = OFFLINE_HEADING)]
    assume_paid: Vec<Reference>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

const OFFLINE_HEADING: &str = "Without contacting a validator";

pub fn run(arguments: Arguments) -> Result<()> {
    let key = arguments.account.read_key()?;
    let (network, verifier) = arguments.connection.load_network()?;
    let Arguments {
        archive,
        receipt,
        assume_unpaid,
        assume_paid,
        ..
    } = &arguments;
    run_async(1, async {
        let state_file = arguments
            .account
            .open_state_file(&key, &arguments.connection)
            .await?;
        if arguments.switch_network {
            state_file.switch_network().await?;
        }
        if arguments.ignore_unknown_ids {
            state_file.ignore_unknown_ids().await?;
        }
        if archive.is_empty()
            && receipt.is_empty()
            && assume_unpaid.is_empty()
            && assume_paid.is_empty()
        {
            let client = arguments
                .connection
                .connect(ClientConfig::default())
                .await?;
            read_log(&client, &state_file, arguments.skip_pruned).await?;
            return print_summary(&state_file, arguments.json).await;
        }
        import_archives(&state_file, archive, &verifier).await?;
        for path in receipt {
            let result = state_file
                .add_receipt(read_receipt_file(path, &network, &verifier)?)
                .await;
            if !result.with_context(|| format!("cannot record {}", path.display()))? {
                tracing::warn!("{} is for no unpaid reference", path.display());
            }
        }
        // Concurrent calls share a commit, and an interrupted file can leave 81,920 attempts.
        let removals = assume_unpaid
            .iter()
            .map(|reference| state_file.forget_attempt(reference.clone()));
        let confirmations = assume_paid
            .iter()
            .map(|reference| state_file.confirm_spelling(reference.clone()));
        let results = [join_all(removals).await, join_all(confirmations).await];
        results.into_iter().flatten().collect::<Result<()>>()?;
        print_summary(&state_file, arguments.json).await
    })
}

async fn read_log(client: &Client, state_file: &StateFile, skips_pruned: bool) -> Result<()> {
    let create_payer = || Payer::new(client.clone(), state_file.clone(), PayerConfig::default());
    if skips_pruned {
        create_payer().skip_pruned_blocks().await?;
    }
    loop {
        let payer = create_payer();
        let result = payer.read_log().await;
        if result.is_ok() || !skips_pruned || !payer.skip_pruned_blocks().await.unwrap_or(false) {
            return result;
        }
    }
}

async fn import_archives(
    state_file: &StateFile,
    paths: &[PathBuf],
    verifier: &Arc<LogVerifier>,
) -> Result<()> {
    let mut import = LogImport::new(state_file);
    let mut previous_span: Option<LogSpan> = None;
    for path in paths {
        let mut archive = ArchiveFile::open(path, *state_file.get_network(), verifier.clone())?;
        while let Some(block) = archive.read_block()? {
            import.add_block(&block).await?;
        }
        import.commit().await?;
        let mut span = archive.span.context("the archive has no block")?;
        let is_continued = |previous: &LogSpan| {
            (previous.first.height..=previous.last.height.plus(1)).contains(&span.first.height)
        };
        if let Some(previous) = previous_span.filter(is_continued) {
            span = LogSpan {
                last: std::cmp::max_by_key(previous.last, span.last, |it| it.height),
                ..previous
            };
        }
        state_file.expire_covered_attempts(span.clone()).await?;
        previous_span = Some(span);
    }
    Ok(())
}

async fn print_summary(state_file: &StateFile, is_json: bool) -> Result<()> {
    let unknown = state_file.remove_expired_attempts().await?;
    let paid_count = state_file.count_paid_references().await?;
    if is_json {
        let unknown: Vec<&str> = unknown.iter().map(Reference::as_str).collect();
        return print_json(&json!({ "paid_count": paid_count, "unknown_references": unknown }));
    }
    print_line(format_args!(
        "{paid_count} references are paid on this network, and {} have an unknown result",
        unknown.len()
    ))?;
    unknown
        .iter()
        .try_for_each(|reference| print_line(format_args!("unknown   {reference}")))
}
