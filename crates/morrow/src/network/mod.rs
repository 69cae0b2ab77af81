//! What the commands that create or run validators share.

pub mod cluster;
pub mod process;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::value_parser;
use morrow_crypto::Bls;
use morrow_keys::ValidatorKeys;
use morrow_node::{ArchiveUrl, NetworkLayout, read_hosts_file};
use morrow_types::{
    Genesis, LaneSettings, MAX_VALIDATORS, MIN_VALIDATORS, Parameters, Thresholds,
    get_default_quorum,
};

use crate::output::UsageError;

const DEFAULT_BASE_PORT: u16 = 7000;

/// The flags that describe a new network.
#[derive(Default, clap::Args)]
pub struct NetworkArguments {
    /// The number of validators, from 4 to 640 [default: 4]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(MIN_VALIDATORS as i64..=MAX_VALIDATORS as i64))]
    pub validators: Option<u16>,
    /// The network directory
    #[arg(long, value_name = "DIR")]
    pub directory: PathBuf,
    /// Validator I uses port P+3I for peers, P+3I+1 for gRPC and P+3I+2 for HTTP [default: 7000]
    #[arg(long, value_name = "P")]
    pub base_port: Option<u16>,
    /// One host name or IP address per line and validator. The API then uses mutual TLS
    #[arg(long, value_name = "FILE")]
    pub hosts: Option<PathBuf>,
    /// Upload every block to s3://BUCKET/PREFIX or file:///DIRECTORY, with a prefix for each validator
    #[arg(long, value_name = "URL")]
    pub archive_url: Option<ArchiveUrl>,
    #[command(flatten)]
    pub parameters: ParameterArguments,
}

/// The flags that set protocol parameters.
#[derive(Default, clap::Args)]
pub struct ParameterArguments {
    /// The time between blocks [default: 1000]
    #[arg(long, value_name = "MS")]
    pub block_interval_ms: Option<u64>,
    /// The bound on one message delay, including signature checks and a disk sync [default: 100]
    #[arg(long, value_name = "MS")]
    pub delay_bound_ms: Option<u64>,
    /// How long after its creation a transfer can be ordered [default: 300000]
    #[arg(long, value_name = "MS")]
    pub transfer_lifetime_ms: Option<u64>,
    /// The votes in a certificate. One below the default, which needs a validator count that is a multiple of 3, tolerates one more absent validator and two fewer faults before a fork [default: n - f]
    #[arg(long, value_name = "Q")]
    pub quorum: Option<u16>,
    /// The limit on the data of all lanes together, in bytes per second [default: 64000000]
    #[arg(long, value_name = "RATE")]
    pub data_budget: Option<u64>,
    /// A validator's relative share of the data budget, from 1 to 100. Repeat it for several validators [default: 1]
    #[arg(long, value_name = "ID=WEIGHT", value_parser = parse_lane_weight)]
    pub lane_weight: Vec<(u16, u16)>,
}

pub fn parse_lane_weight(text: &str) -> Result<(u16, u16)> {
    let (id, weight) = text.split_once('=').context("expected ID=WEIGHT")?;
    Ok((id.parse()?, weight.parse()?))
}

impl ParameterArguments {
    /// Returns the validated protocol parameters.
    pub fn get_parameters(&self) -> Result<Parameters> {
        let parameters = self.override_parameters(Parameters::for_new_network());
        (parameters.validate()).map_err(|error| UsageError(error.to_string()))?;
        Ok(parameters)
    }

    /// Returns the validated quorum.
    pub fn get_quorum(&self, validator_count: usize) -> Result<usize> {
        let quorum = self
            .quorum
            .map_or(get_default_quorum(validator_count), usize::from);
        Thresholds::new(validator_count, quorum).map_err(|error| UsageError(error.to_string()))?;
        Ok(quorum)
    }

    /// Returns the validated lane settings, or `None` if no flag sets one.
    pub fn get_lane_settings(&self, validator_count: usize) -> Result<Option<LaneSettings>> {
        if self.data_budget.is_none() && self.lane_weight.is_empty() {
            return Ok(None);
        }
        let lanes = self.override_lane_settings(LaneSettings::create_default(validator_count))?;
        (lanes.validate(validator_count)).map_err(|error| UsageError(error.to_string()))?;
        Ok(Some(lanes))
    }

    /// Returns `lanes` with the values of the flags that were given.
    pub fn override_lane_settings(&self, mut lanes: LaneSettings) -> Result<LaneSettings> {
        if let Some(budget) = self.data_budget {
            lanes.data_budget_bytes_per_second = budget;
        }
        for &(id, weight) in &self.lane_weight {
            let error = || {
                UsageError(format!(
                    "--lane-weight names validator {id}, which does not exist"
                ))
            };
            *lanes.weights.get_mut(usize::from(id)).ok_or_else(error)? = weight;
        }
        Ok(lanes)
    }

    /// Returns `base` with the values of the flags that were given.
    pub fn override_parameters(&self, base: Parameters) -> Parameters {
        Parameters {
            block_interval_ms: self.block_interval_ms.unwrap_or(base.block_interval_ms),
            delay_bound_ms: self.delay_bound_ms.unwrap_or(base.delay_bound_ms),
            transfer_lifetime_ms: (self.transfer_lifetime_ms).unwrap_or(base.transfer_lifetime_ms),
            ..base
        }
    }
}

impl NetworkArguments {
    pub fn get_validator_count(&self) -> usize {
        self.validators.map_or(MIN_VALIDATORS, usize::from)
    }

    /// Reads the hosts file, if any, and returns the addresses of the network.
    pub fn create_layout(&self) -> Result<NetworkLayout> {
        let hosts = self.hosts.as_deref().map(read_hosts_file).transpose()?;
        let base_port = self.base_port.unwrap_or(DEFAULT_BASE_PORT);
        NetworkLayout::new(self.get_validator_count(), base_port, hosts)
            .map(|layout| layout.with_archive_url(self.archive_url.clone()))
            .map_err(|error| UsageError(error.to_string()).into())
    }

    /// Deals keys and writes the network directory.
    pub fn write_development_network(&self) -> Result<Genesis> {
        let (parameters, layout) = (self.parameters.get_parameters()?, self.create_layout()?);
        let count = self.get_validator_count();
        let (genesis, keys) = Genesis::deal::<Bls>(
            count,
            self.parameters.get_quorum(count)?,
            parameters,
            rand::random(),
        );
        let genesis = genesis.with_lanes(self.parameters.get_lane_settings(count)?);
        let keys = keys.identities.into_iter().zip(keys.shares);
        let keys = keys.map(|(identity, share)| ValidatorKeys::new(identity, share));
        layout.write_network(&self.directory, &genesis, keys)?;
        Ok(genesis)
    }
}
