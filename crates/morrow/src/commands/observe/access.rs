//! The flags that say where an observer listens and whom it admits.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use morrow_core::Ticket;
use morrow_node::{ApiConfig, ApiTlsConfig};
use morrow_types::MemberId;

use crate::output::UsageError;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Access")]
pub struct AccessArguments {
    /// Where clients connect. Any address but loopback requires --server-certificate
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    listen: Option<SocketAddr>,
    /// Where to serve /healthz, /readyz and /metrics, without authentication
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    pub http_listen: Option<SocketAddr>,
    /// A local user that may connect, besides the observer's own and root. Without this flag, a
    /// development network admits every user
    #[arg(
        long,
        value_name = "ID",
        requires = "listen",
        conflicts_with = "server_certificate"
    )]
    allow_user_id: Option<Vec<u32>>,
    /// The observer's certificate chain (PEM)
    #[arg(long, value_name = "FILE", requires_all = ["listen", "server_private_key", "allow_client"])]
    server_certificate: Option<PathBuf>,
    /// The private key of --server-certificate (PEM)
    #[arg(long, value_name = "FILE", requires = "server_certificate")]
    server_private_key: Option<PathBuf>,
    /// The certificates of one admitted client (PEM). Repeat it for each client
    #[arg(long, value_name = "FILE", requires = "server_certificate")]
    allow_client: Vec<PathBuf>,
    /// The member whose removal ends the access of an --allow-client. A client without one is
    /// refused once any member has left
    #[arg(long, value_name = "FILE=ID", requires = "allow_client", value_parser = parse_client_member)]
    client_member: Vec<(PathBuf, MemberId)>,
}

impl AccessArguments {
    /// Returns `None` without `--listen`.
    pub fn create_config(&self) -> Result<Option<ApiConfig>> {
        let Some(listen) = self.listen else {
            return Ok(None);
        };
        let files = self
            .server_certificate
            .clone()
            .zip(self.server_private_key.clone());
        ensure!(
            files.is_some() || listen.ip().is_loopback(),
            UsageError(format!(
                "--listen {listen} is not a loopback address, so --server-certificate is required"
            ))
        );
        let (client_count, max_count) = (self.allow_client.len(), Ticket::MAX_LISTED_CLIENT_COUNT);
        ensure!(
            client_count <= max_count,
            UsageError(format!(
                "--allow-client is given {client_count} times, above the limit of {max_count}"
            ))
        );
        for (path, _) in &self.client_member {
            ensure!(
                self.allow_client.contains(path),
                UsageError(format!(
                    "--client-member names {}, which is no --allow-client",
                    path.display()
                ))
            );
        }
        Ok(Some(ApiConfig {
            listen,
            allowed_user_ids: self.allow_user_id.clone(),
            tls: files.map(|(certificate, private_key)| ApiTlsConfig {
                certificate,
                private_key,
                clients: self.allow_client.clone(),
                client_members: self.client_member.iter().cloned().collect(),
            }),
        }))
    }
}

fn parse_client_member(text: &str) -> Result<(PathBuf, MemberId)> {
    let (path, id) = text.rsplit_once('=').context("expected FILE=ID")?;
    Ok((path.into(), MemberId(id.parse()?)))
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    let mut addresses = std::net::ToSocketAddrs::to_socket_addrs(text)?;
    addresses.next().context("the host has no address")
}
