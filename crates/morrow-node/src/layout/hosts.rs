//! The hosts file: one host name or IP address per validator.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use morrow_types::read_text_file;
use rustls::pki_types::ServerName;

/// The machine of one validator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Host {
    /// A lower-case DNS name.
    Name(String),
    /// An IP address.
    Address(IpAddr),
}

impl Host {
    /// Returns the address to bind. A remote host binds every interface, because its public
    /// address can belong to a router.
    pub(super) fn get_listen_ip(&self) -> IpAddr {
        match self {
            Self::Address(ip) if ip.is_loopback() => *ip,
            Self::Name(name) if name == "localhost" => Ipv4Addr::LOCALHOST.into(),
            Self::Address(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        }
    }

    pub(super) fn format_with_port(&self, port: u16) -> String {
        match self {
            Self::Name(name) => format!("{name}:{port}"),
            Self::Address(ip) => SocketAddr::new(*ip, port).to_string(),
        }
    }
}

impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match ServerName::try_from(text) {
            Ok(ServerName::IpAddress(ip)) => Ok(Self::Address(ip.into())),
            Ok(_) => Ok(Self::Name(text.to_ascii_lowercase())),
            Err(_) => bail!("{text:?} is not a host name or an IP address without a port"),
        }
    }
}

impl fmt::Display for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) => name.fmt(formatter),
            Self::Address(ip) => ip.fmt(formatter),
        }
    }
}

/// Reads one host per line. Blank lines and text after `#` are ignored.
pub fn read_hosts_file(path: &Path) -> Result<Vec<Host>> {
    parse_hosts(&read_text_file(path)?)
        .with_context(|| format!("invalid hosts file {}", path.display()))
}

fn parse_hosts(text: &str) -> Result<Vec<Host>> {
    let lines = text
        .lines()
        .map(|line| line.split('#').next().unwrap_or("").trim());
    (1..)
        .zip(lines)
        .filter(|(_, line)| !line.is_empty())
        .map(|(number, line)| line.parse().with_context(|| format!("line {number}")))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_ignores_case_comments_and_blank_lines() {
        let hosts = parse_hosts("# site A\r\n Bank.Example \r\n\r\n192.0.2.1 # spare").unwrap();
        let names: Vec<String> = hosts.iter().map(Host::to_string).collect();
        assert_eq!(names, ["bank.example", "192.0.2.1"]);
    }

    #[test]
    fn parse_names_the_invalid_line() {
        let error = parse_hosts("a.example\n\nb.example:7000").unwrap_err();
        assert!(format!("{error:#}").starts_with("line 3: \"b.example:7000\""));
    }
}
