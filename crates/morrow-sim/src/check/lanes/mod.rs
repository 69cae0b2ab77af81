//! The six invariants of the lanes, which `docs/internals/lanes.md` states.

mod budgets;
mod holders;
mod order;

pub(crate) use budgets::BudgetChecker;
pub(crate) use holders::HolderChecker;
pub(crate) use order::check_lane_order;
