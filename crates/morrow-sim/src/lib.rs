//! A deterministic simulator of a Morrow network.
//!
//! It drives the production validator, storage and client code under virtual time, with a
//! simulated network, disks and CPUs, and checks the promises from outside the validators. A
//! [`Scenario`] holds every input of a run, so equal scenarios yield equal traces.
//!
//! ```
//! let scenario = morrow_sim::Scenario::generate("partition", 1, 4, 20)?;
//! assert_eq!(morrow_sim::run(&scenario)?.violations, []);
//! # Ok::<(), morrow_sim::ScenarioError>(())
//! ```

mod adversary;
mod boundary_attack;
mod ceremonies;
mod check;
mod html;
mod keys;
mod packages;
mod preemption;
mod random;
mod recovery;
mod replay;
mod report;
mod resources;
mod retired_key_attack;
mod runtime;
mod scenario;
mod search;
mod shrink;
mod skip_lists;
mod sweep;
mod time;
mod trace;
mod twin;
mod violation;
mod weak_boundary;
mod weak_components;
mod weakening;
mod workload;

pub use html::{render_comparison_html, render_html};
pub use morrow_core::Timing;
pub use recovery::{
    ChangeKind, Disaster, DiskFate, HostileStrategy, RecoveryCheck, RecoveryReport,
    RecoveryScenario, RecoveryViolation, RecoveryWeakening, run_recovery,
};
pub use replay::{Difference, TraceError, read_trace_scenario, replay_trace, write_trace};
pub use report::{
    BankLatency, Counters, Distribution, IntervalReport, Percentiles, Report, RoundLatencies,
    ServiceReport, StageLatencies,
};
pub use resources::{CoreUsage, Resources};
pub use runtime::{RunOptions, run, run_with_options};
pub use scenario::{
    BuiltinScenario, ChannelKind, Crypto, DEFAULT_VALIDATOR_COUNT, DEFAULT_VIEW_COUNT, Fault,
    FaultKind, LinkFault, LoadSettings, LogKind, MachineSettings, NetworkSettings,
    ProtocolSettings, Scenario, ScenarioError, ScheduledChange, Sharing, list_scenarios,
};
pub use search::{
    Candidate, Evaluation, Objective, Scores, SearchOptions, list_combinable_behaviors,
    list_search_behaviors, search_strategies,
};
pub use shrink::{Shrunk, shrink};
pub use sweep::{SweepControl, SweepSummary, get_current_scenario, run_strictly, sweep};
pub use trace::{Detail, TraceSink};
pub use violation::{Check, Promise, Violation};
pub use weakening::Weakening;
