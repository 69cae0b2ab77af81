//! `morrow member export`.

use std::path::{PathBuf, absolute};

use anyhow::{Context, Result};
use morrow_api::{ClientCredentials, NODES_FILE_NAME, Node, NodeList};
use morrow_client::{Connector, encode_certificates};
use morrow_types::ValidatorIndex;

use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::output::print_line;

/// Write the current members as a plain node list, for clients that do not read member records
#[derive(clap::Args)]
pub struct Arguments {
    /// A new directory for nodes.json and the members' certificates
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let list = arguments.connection.nodes.list_nodes()?;
    let access = (list.member_records).context("the node list has no member_records")?;
    let discovery = arguments.connection.get_discovery()?;
    let connectors = run_async(1, arguments.connection.discover_connectors())?;
    anyhow::ensure!(
        discovery.has_records(),
        "no listed node gives the member records"
    );
    let directory = &arguments.output_directory;
    std::fs::create_dir(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let mut nodes = Vec::new();
    for connector in connectors {
        let index = ValidatorIndex(connector.get_member().context("a node has no member id")?.0);
        let Some(api) = connector.get_published_api() else {
            nodes.extend(list.nodes.iter().find(|node| node.index == index).cloned());
            continue;
        };
        let tls = access.tls.clone().map(|identity| ClientCredentials {
            ca_certificate: directory.join(format!("member-{index}.pem")),
            certificate: identity.certificate,
            private_key: identity.private_key,
            server_name: None,
        });
        if let Some(tls) = &tls {
            std::fs::write(
                &tls.ca_certificate,
                encode_certificates(&api.ca_certificates),
            )?;
            morrow_keys::sync_path(&tls.ca_certificate)?;
        }
        let node = Node {
            index,
            url: api.url,
            tls,
        };
        // One hostile record must not make a client refuse the whole list.
        match Connector::from_node(&node) {
            Ok(_) => nodes.push(node),
            Err(error) => tracing::warn!(member = %index, %error, "omitting an unusable record"),
        }
    }
    omit_false_claims(&mut nodes)?;
    for tls in nodes.iter_mut().filter_map(|node| node.tls.as_mut()) {
        for path in [
            &mut tls.ca_certificate,
            &mut tls.certificate,
            &mut tls.private_key,
        ] {
            *path = absolute(&path)?;
        }
    }
    let (path, count) = (directory.join(NODES_FILE_NAME), nodes.len());
    std::fs::write(
        &path,
        serde_json::to_string_pretty(&NodeList::new(nodes))? + "\n",
    )?;
    morrow_keys::sync_path(&path)?;
    print_line(format_args!("Wrote {count} nodes to {}", path.display()))
}

/// A list names each URL once. Of several members that claim one, only the one that answers there stays.
fn omit_false_claims(nodes: &mut Vec<Node>) -> Result<()> {
    let claimants = nodes.clone();
    for node in &claimants {
        if claimants
            .iter()
            .any(|it| it.url == node.url && it.index != node.index)
        {
            let connector = Connector::from_node(node)?;
            let status = run_async(1, async { Ok(connector.get_status().await?) });
            let is_taken = nodes.iter().find(|it| it.url == node.url) != Some(node);
            if is_taken || !status.is_ok_and(|it| it.validator_index == u32::from(node.index.0)) {
                tracing::warn!(member = %node.index, "omitting a record whose URL another member claims");
                nodes.retain(|it| it != node);
            }
        }
    }
    Ok(())
}
