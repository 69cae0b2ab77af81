//! The flags that choose a scenario.

use std::path::Path;
use std::str::FromStr;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use morrow_sim::{
    Crypto, DEFAULT_VALIDATOR_COUNT, DEFAULT_VIEW_COUNT, Scenario, ScenarioError, Weakening,
};
use morrow_types::read_text_file;
use strum::VariantNames;

use crate::output::UsageError;

/// One run.
#[derive(clap::Args)]
pub struct Selection {
    /// A name from `sim list`, or a scenario file that ends in .toml
    #[arg(long, value_name = "NAME")]
    scenario: String,
    /// Derives the keys, the faults and every random draw [default: 0, or the file's]
    #[arg(long)]
    seed: Option<u64>,
    /// The number of validators [default: 150, or the file's]
    #[arg(long, value_name = "N")]
    validators: Option<usize>,
    #[command(flatten)]
    overrides: Overrides,
}

/// Flags that replace one value of a scenario.
#[derive(clap::Args)]
pub struct Overrides {
    /// The least number of views [default: 30]
    #[arg(long, value_name = "V")]
    views: Option<u64>,
    /// The least virtual time, in seconds [default: 0]
    #[arg(long, value_name = "S")]
    duration: Option<u64>,
    /// The curve [default: model]
    #[arg(long, value_parser = parse_variant::<Crypto>())]
    crypto: Option<Crypto>,
    /// Replaces one defence by the naive design
    #[arg(long, value_name = "NAME", value_parser = parse_variant::<Weakening>())]
    weaken: Option<Weakening>,
    /// Transfers per second, over all banks [default: 4]
    #[arg(long, value_name = "R")]
    rate: Option<u64>,
    /// The time between blocks [default: 1000]
    #[arg(long, value_name = "MS")]
    block_interval_ms: Option<u64>,
    /// The number of ranks in a guarded view [default: 8]
    #[arg(long, value_name = "M")]
    committee_size: Option<u64>,
    /// Keeps each bank's transfers at its own validator
    #[arg(long)]
    no_failover: bool,
    /// Sets any key of the scenario file, such as load.busiest_bank_percent=50; can be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
}

/// A value of `--scenario`.
pub enum Source {
    Builtin(String),
    File(String, Box<Scenario>),
}

pub fn parse_variant<T>() -> impl TypedValueParser<Value = T>
where
    T: VariantNames + FromStr<Err = strum::ParseError> + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(T::VARIANTS).try_map(|name| name.parse::<T>())
}

pub fn to_usage_error(error: ScenarioError) -> anyhow::Error {
    UsageError(error.to_string()).into()
}

impl Selection {
    pub fn to_scenario(&self) -> anyhow::Result<Scenario> {
        let source = Source::load(&self.scenario)?;
        source
            .create_scenario(self.seed, self.validators, &self.overrides)
            .map_err(to_usage_error)
    }
}

impl Source {
    pub fn load(argument: &str) -> anyhow::Result<Self> {
        if !argument.to_ascii_lowercase().ends_with(".toml") {
            return Ok(Self::Builtin(argument.to_owned()));
        }
        let text = read_text_file(Path::new(argument))?;
        let scenario = Scenario::from_toml(&text)
            .map_err(|error| UsageError(format!("scenario file {argument}: {error}")))?;
        Ok(Self::File(argument.to_owned(), Box::new(scenario)))
    }

    pub fn get_argument(&self) -> &str {
        let (Self::Builtin(argument) | Self::File(argument, _)) = self;
        argument
    }

    pub fn create_scenario(
        &self,
        seed: Option<u64>,
        validators: Option<usize>,
        overrides: &Overrides,
    ) -> Result<Scenario, ScenarioError> {
        let mut scenario = match self {
            Self::Builtin(name) => Scenario::generate(
                name,
                seed.unwrap_or_default(),
                validators.unwrap_or(DEFAULT_VALIDATOR_COUNT),
                overrides.views.unwrap_or(DEFAULT_VIEW_COUNT),
            )?,
            Self::File(_, scenario) => Scenario {
                seed: seed.unwrap_or(scenario.seed),
                validators: validators.unwrap_or(scenario.validators),
                views: overrides.views.unwrap_or(scenario.views),
                ..*scenario.clone()
            },
        };
        overrides.apply(&mut scenario)?;
        scenario.validate()?;
        Ok(scenario)
    }
}

impl Overrides {
    fn apply(&self, scenario: &mut Scenario) -> Result<(), ScenarioError> {
        scenario.duration_seconds = self.duration.unwrap_or(scenario.duration_seconds);
        scenario.crypto = self.crypto.unwrap_or(scenario.crypto);
        scenario.weaken = self.weaken.or(scenario.weaken);
        scenario.load.rate = self.rate.unwrap_or(scenario.load.rate);
        let protocol = &mut scenario.protocol;
        protocol.block_interval_ms = self.block_interval_ms.unwrap_or(protocol.block_interval_ms);
        protocol.guard_committee_size =
            self.committee_size.unwrap_or(protocol.guard_committee_size);
        scenario.load.failover &= !self.no_failover;
        (self.assignments.iter()).try_for_each(|assignment| scenario.apply_assignment(assignment))
    }

    /// Returns the flags as they would be typed, each with a leading space.
    pub fn format_flags(&self) -> String {
        fn format_flag(name: &str, value: Option<impl std::fmt::Display>) -> String {
            value
                .map(|value| format!(" --{name} {value}"))
                .unwrap_or_default()
        }
        let format_assignment = |text: &String| format_flag("set", Some(shell_words::quote(text)));
        [
            format_flag("views", self.views),
            format_flag("duration", self.duration),
            format_flag("crypto", self.crypto),
            format_flag("weaken", self.weaken),
            format_flag("rate", self.rate),
            format_flag("block-interval-ms", self.block_interval_ms),
            format_flag("committee-size", self.committee_size),
            String::from(if self.no_failover {
                " --no-failover"
            } else {
                ""
            }),
            self.assignments.iter().map(format_assignment).collect(),
        ]
        .concat()
    }
}
