//! `morrow reconcile`.

use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use morrow_client::{Client, ClientConfig};
use morrow_crypto::Digest;
use morrow_payments::{
    AccountName, GenerationStart, LogImport, LogSpan, LostPayment, Omissions, Payer, PayerConfig,
    Reference, StateFile, Timestamp, UnindexedBlocks,
};
use morrow_types::{Height, LogVerifier, TransferId};
use serde_json::json;

use crate::client::account::AccountArguments;
use crate::client::archive_file::ArchiveFile;
use crate::client::connection::ConnectionArguments;
use crate::client::result::read_receipt_file;
use crate::client::rotation::{adopt_missing_predecessors, open_predecessors};
use crate::client::run_async;
use crate::output::{print_json, print_line};

/// Bring a key's state file up to date with the log, without paying anything
///
/// It adds the payments that the file lacks, removes the attempts that expired, and lists the
/// references whose result is still unknown. A flag with which you confirm something fails unless
/// exactly that needs a confirmation, so none can stay in a script.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("offline").multiple(true))]
#[command(group = clap::ArgGroup::new("needs_attempts").multiple(true))]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    /// Accept a missing state file, or a copy of an unused or older one. You confirm that the key
    /// pays only on this network
    #[arg(long, value_name = "NETWORK_ID")]
    adopt_state: Option<Digest>,
    /// Skip the blocks that every listed node has pruned, from this first unread one on. You confirm
    /// that no other state file paid in them
    #[arg(
        long,
        value_name = "HEIGHT",
        group = "needs_attempts",
        conflicts_with = "offline"
    )]
    skip_pruned: Option<u64>,
    /// Skip them although the listed nodes lack their sender index. You confirm that no copy of the key file
    /// has been passed to `keygen --predecessor`
    #[arg(long, requires = "skip_pruned")]
    assume_no_successor: bool,
    /// Skip them, or switch the network, although a gateway's attempt log is missing. You confirm that its
    /// last requests are repeated only if your ledger lacks them
    #[arg(long, requires = "needs_attempts")]
    ignore_unrecorded_attempts: bool,
    /// Leave the network with this id. You confirm that the file has all of its payments
    #[arg(long, value_name = "PREVIOUS_NETWORK_ID", group = "needs_attempts")]
    switch_network: Option<Digest>,
    /// Accept the key's transfers with unknown random ids, from this first one on. You confirm that
    /// they pay no reference
    #[arg(long, value_name = "ID")]
    ignore_unknown_ids: Option<TransferId>,
    /// Accept a predecessor's transfers after its cutover, from this first one on. You confirm that no
    /// copy of it pays a reference any more
    #[arg(long, value_name = "ID")]
    ignore_late_ids: Option<TransferId>,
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
    /// The account of each --assume-unpaid, for a master key
    #[arg(long = "account", value_name = "NAME", requires = "assume_unpaid", help_heading = OFFLINE_HEADING)]
    account_name: Option<AccountName>,
    /// Name a payment of release 0.2.0 that the file lacked. You confirm that it had this spelling
    #[arg(long, value_name = "REFERENCE", group = "offline", help_heading = OFFLINE_HEADING)]
    assume_paid: Vec<Reference>,
    /// Give up the unfinished file with this --created time. You confirm that no later file repeats it
    #[arg(long, value_name = "TIME", group = "offline", help_heading = OFFLINE_HEADING)]
    abandon_file: Vec<Timestamp>,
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
        morrow_payments::defer_suspension()?;
        let account = &arguments.account;
        let (genesis, _) = arguments.connection.load_genesis()?;
        let has_adopted = arguments.adopt_state == Some(network.id)
            && adopt_missing_predecessors(&key, &genesis).await?;
        let predecessors = open_predecessors(&key, &genesis).await?;
        let adopt_state =
            (arguments.adopt_state).filter(|_| !has_adopted || !account.get_state_path().exists());
        let state_file = match adopt_state {
            Some(network_id) => account.adopt_state_file(&key, &network, network_id).await?,
            None => account.open_state_file(&key, &arguments.connection).await?,
        };
        if adopt_state.is_some() && genesis.is_production() {
            state_file.mark_as_backup().await?;
        }
        state_file.synchronize_genesis(&genesis).await?;
        state_file.synchronize_trust(verifier.clone()).await?;
        let mut state_files = vec![&state_file];
        state_files.extend(predecessors.iter().map(|it| &it.state_file));
        if let Some(id) = arguments.switch_network {
            let is_ignored = arguments.ignore_unrecorded_attempts;
            confirm_in_any(&state_files, |it| it.switch_network(id, is_ignored)).await?;
        }
        if let Some(first_id) = arguments.ignore_unknown_ids {
            confirm_in_any(&state_files, |it| it.ignore_unknown_ids(first_id)).await?;
        }
        if let Some(first_id) = arguments.ignore_late_ids {
            confirm_in_any(&state_files, |it| it.ignore_late_ids(first_id)).await?;
        }
        for created in &arguments.abandon_file {
            abandon_file(&state_files, *created).await?;
        }
        if archive.is_empty()
            && receipt.is_empty()
            && assume_unpaid.is_empty()
            && assume_paid.is_empty()
            && arguments.abandon_file.is_empty()
        {
            let client = arguments
                .connection
                .connect(ClientConfig::default())
                .await?;
            if let Some(height) = arguments.skip_pruned.map(Height) {
                let is_ignored =
                    arguments.ignore_unrecorded_attempts && arguments.switch_network.is_none();
                skip_blocks(
                    &client,
                    &state_files,
                    height,
                    is_ignored,
                    arguments.assume_no_successor,
                )
                .await?;
            }
            create_payer(&client, &state_file).read_log().await?;
            for predecessor in &state_files[1..] {
                (create_payer(&client, predecessor).read_log().await)
                    .with_context(|| format!("for the predecessor {}", predecessor.get_sender()))?;
            }
            return print_summary(&state_files, arguments.json).await;
        }
        // An archive that fails at a withdrawn block still supplies its kept ones to each state file.
        let mut result = Ok(());
        for state_file in &state_files {
            result = result.and(import_archives(state_file, archive, &verifier).await);
        }
        result?;
        for path in receipt {
            let receipt = read_receipt_file(path, &network, &verifier)?;
            let signer = state_files.iter().find(|it| it.has_signed(&receipt));
            let result = signer.unwrap_or(&state_files[0]).add_receipt(receipt).await;
            if !result.with_context(|| format!("cannot record {}", path.display()))? {
                tracing::warn!("{} is for no unpaid reference", path.display());
            }
        }
        // Concurrent calls share a commit, and an interrupted file can leave 81,920 attempts.
        let removals = assume_unpaid.iter().map(|reference| {
            let reference = (reference.clone()).with_account(arguments.account_name.as_ref());
            confirm_in_any(&state_files, move |it| it.forget_attempt(reference.clone()))
        });
        let confirmations = (assume_paid.iter()).map(|reference| {
            confirm_in_any(&state_files, |it| it.confirm_spelling(reference.clone()))
        });
        let results = [join_all(removals).await, join_all(confirmations).await];
        results.into_iter().flatten().collect::<Result<()>>()?;
        print_summary(&state_files, arguments.json).await
    })
}

/// Runs `confirm` for each of `state_files`. If all refuse, it fails with the error of the first.
async fn confirm_in_any<'a, F: Future<Output = Result<()>>>(
    state_files: &[&'a StateFile],
    confirm: impl Fn(&'a StateFile) -> F,
) -> Result<()> {
    let results = join_all(state_files.iter().copied().map(confirm)).await;
    let result = results
        .into_iter()
        .reduce(|first, next| first.or_else(|error| next.or(Err(error))));
    result.context("there is no state file")?
}

/// A file that was interrupted around a cutover has rows in several of `state_files`.
async fn abandon_file(state_files: &[&StateFile], created: Timestamp) -> Result<()> {
    let mut was_unfinished = false;
    for state_file in state_files {
        was_unfinished |= state_file.abandon_file(created).await?;
    }
    ensure!(
        was_unfinished,
        "no unfinished file was created at {created}"
    );
    Ok(())
}

fn create_payer(client: &Client, state_file: &StateFile) -> Payer {
    Payer::new(client.clone(), state_file.clone(), PayerConfig::default())
}

/// Skips in each of `state_files` that cannot read `first_skipped`, and in each predecessor that has every
/// block up to its cutover.
async fn skip_blocks(
    client: &Client,
    state_files: &[&StateFile],
    first_skipped: Height,
    ignores_unrecorded_attempts: bool,
    assumes_no_successor: bool,
) -> Result<()> {
    let (mut heights, mut blocked) = (Vec::new(), Vec::new());
    for state_file in state_files {
        heights.push(state_file.get_next_height().await?);
    }
    ensure!(
        heights.contains(&first_skipped),
        "no block was skipped, because the first unread block is {}, not {first_skipped}",
        heights[0]
    );
    let mut is_needed = false;
    for (index, (state_file, height)) in state_files.iter().zip(heights).enumerate() {
        if (height == first_skipped || (index > 0 && state_file.is_retired()))
            && create_payer(client, state_file).read_log().await.is_err()
        {
            is_needed |= height == first_skipped;
            blocked.push(*state_file);
        }
    }
    ensure!(
        is_needed,
        "the state file needs no pruned block, so omit --skip-pruned"
    );
    if ignores_unrecorded_attempts {
        confirm_in_any(&blocked, StateFile::ignore_unrecorded_attempts).await?;
    }
    // Only the first can lack a successor.
    for (index, state_file) in blocked.into_iter().enumerate() {
        skip_all_gaps(client, state_file, assumes_no_successor && index == 0).await?;
    }
    Ok(())
}

async fn skip_all_gaps(
    client: &Client,
    state_file: &StateFile,
    assumes_no_successor: bool,
) -> Result<()> {
    let create_payer = || create_payer(client, state_file);
    match assumes_no_successor {
        true => create_payer().skip_unindexed_blocks().await?,
        false => create_payer().skip_pruned_blocks().await?,
    };
    // The oldest blocks that remain can end at a gap, which needs another skip.
    loop {
        let payer = create_payer();
        let Err(error) = payer.read_log().await else {
            return Ok(());
        };
        let has_skipped = match payer.skip_pruned_blocks().await {
            Err(cause) if cause.is::<UnindexedBlocks>() => match assumes_no_successor {
                true => payer.skip_unindexed_blocks().await?,
                false => return Err(cause),
            },
            result => result.unwrap_or(false),
        };
        if !has_skipped {
            return Err(error);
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
        // The file must have the archive's keys before any payment that they certify.
        state_file.synchronize_trust(verifier.clone()).await?;
        let result = loop {
            match archive.read_block() {
                Ok(Some(block)) => import.add_block(&block).await?,
                result => break result,
            }
        };
        // An archive from before a generation fails at its first withdrawn block.
        import.commit().await?;
        if let Some(span) = archive.span.as_ref().filter(|_| result.is_err()) {
            tracing::warn!(
                "the blocks of {} up to height {} are imported",
                path.display(),
                span.last.height
            );
        }
        result?;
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

/// In `state_files`, each key comes before its predecessors.
async fn print_summary(state_files: &[&StateFile], is_json: bool) -> Result<()> {
    let (mut unknown, mut paid_count) = (Vec::new(), 0);
    let (mut files, mut losses) = (BTreeSet::new(), Vec::new());
    let mut omissions = Omissions::default();
    for state_file in state_files.iter().rev() {
        state_file.import_attempts().await?;
        unknown.extend(state_file.remove_expired_attempts().await?);
        paid_count += state_file.count_paid_references().await?;
        files.extend(state_file.list_unfinished_files().await?);
        losses = state_file.list_lost_payments(losses).await?;
        let own = state_file.get_omissions().await?;
        omissions.generations = own.generations;
        omissions.has_forgotten_losses |= own.has_forgotten_losses;
        omissions.has_unrecorded_attempts |= own.has_unrecorded_attempts;
    }
    let (possibly_repaid, lost): (Vec<_>, Vec<_>) =
        losses.into_iter().partition(|it| it.may_be_repaid);
    // A lost payment stays an attempt while its id is valid.
    let lost_references: HashSet<_> =
        (lost.iter().map(LostPayment::get_reference)).collect::<Result<_>>()?;
    unknown.retain(|it| !lost_references.contains(&Some(it.clone())));
    log_omissions(&omissions);
    let files = Vec::from_iter(files.iter().map(Timestamp::to_string));
    if is_json {
        let unknown = Vec::from_iter(unknown.iter().map(|it| match it.get_account() {
            Some(account) => json!({ "account": account, "reference": it.as_str() }),
            None => json!(it.as_str()),
        }));
        return print_json(&json!({
            "paid_count": paid_count,
            "unknown_references": unknown,
            "has_unrecorded_attempts": omissions.has_unrecorded_attempts,
            "lost_payments": lost,
            "possibly_repaid_payments": possibly_repaid,
            "first_withdrawn_heights": Vec::from_iter(omissions.generations.iter().map(|it| it.height)),
            "has_forgotten_losses": omissions.has_forgotten_losses,
            "unfinished_files": files,
        }));
    }
    print_line(format_args!(
        "{paid_count} references are paid on this network, and {} have an unknown result",
        unknown.len()
    ))?;
    for payment in &lost {
        print_line(format_args!("lost      {}", describe_loss(payment)?))?;
    }
    for payment in &possibly_repaid {
        print_line(format_args!(
            "unknown   {}; it may have been paid again, so search your ledger",
            describe_loss(payment)?
        ))?;
    }
    for created in files {
        print_line(format_args!(
            "the file that was created at {created} is unfinished"
        ))?;
    }
    unknown
        .iter()
        .try_for_each(|reference| print_line(format_args!("unknown   {reference}")))
}

fn describe_loss(payment: &LostPayment) -> Result<String> {
    let reference = payment.get_reference()?;
    let reference = reference.map_or("of another copy".to_owned(), |it| it.to_string());
    Ok(match payment.height {
        Some(height) => format!(
            "{reference}, id {}, withdrawn from height {height}",
            payment.id
        ),
        None => format!(
            "{reference}, id {}, sent before the generation and possibly acknowledged",
            payment.id
        ),
    })
}

fn log_omissions(omissions: &Omissions) {
    for GenerationStart {
        height,
        timestamp_ms,
    } in &omissions.generations
    {
        tracing::warn!(
            "the generation of {} has withdrawn the earlier blocks from height {height} on. A backup or another copy of the state file lacks some of their payments, so repeat every request whose receipt from before that time has a height of at least {height}",
            Timestamp(*timestamp_ms)
        );
    }
    if omissions.has_forgotten_losses {
        tracing::warn!(
            "the reference window had forgotten payments of withdrawn blocks. They are not listed as lost, and still count as paid; repeat them with their original creation times"
        );
    }
    if omissions.has_unrecorded_attempts {
        tracing::warn!(
            "the attempt log of a gateway is missing or damaged, so further references may have an unknown result until the slot ends"
        );
    }
}
