//! `morrow sim list`.

use morrow_sim::{Weakening, list_scenarios};
use serde_json::json;
use strum::{EnumMessage, VariantArray};

use crate::output::{print_json, print_line};

/// Lists the scenarios and the weakenings
#[derive(clap::Args)]
pub struct Arguments {
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let weakenings = Weakening::VARIANTS.iter().map(|weakening| {
        (
            weakening.to_string(),
            weakening.get_documentation().unwrap_or_default(),
        )
    });
    if arguments.json {
        let to_json = |(name, description)| json!({"name": name, "description": description});
        let weakenings: Vec<_> = weakenings.map(to_json).collect();
        return print_json(&json!({"scenarios": list_scenarios(), "weakenings": weakenings}));
    }
    print_line("Scenarios, for --scenario:")?;
    for scenario in list_scenarios() {
        print_line(format_args!(
            "  {:<25} {}",
            scenario.name, scenario.description
        ))?;
    }
    print_line("\nWeakenings, for --weaken:")?;
    for (name, description) in weakenings {
        print_line(format_args!("  {name:<25} {description}"))?;
    }
    Ok(())
}
