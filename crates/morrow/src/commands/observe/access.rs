//! The flags that say where an observer listens and whom it admits.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use morrow_core::Ticket;
use morrow_node::{ApiConfig, ApiTlsConfig};

use crate::output::UsageError;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Access")]
pub struct AccessArguments {
    /// Where clients connect. Any address but loopback requires --server-certificate
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    listen: Option<SocketAddr>,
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
        let (client_count, max_count) = (self.allow_client.len(), Ticket::MAX_CLIENT_COUNT);
        ensure!(
            client_count <= max_count,
            UsageError(format!(
                "--allow-client is given {client_count} times, above the limit of {max_count}"
            ))
        );
        Ok(Some(ApiConfig {
            listen,
            allowed_user_ids: self.allow_user_id.clone(),
            tls: files.map(|(certificate, private_key)| ApiTlsConfig {
                certificate,
                private_key,
                clients: self.allow_client.clone(),
                client_members: Default::default(),
            }),
        }))
    }
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    let mut addresses = std::net::ToSocketAddrs::to_socket_addrs(text)?;
    anyhow::Context::context(addresses.next(), "the host has no address")
}
