//! Validators as real processes, on loopback.

mod api;
mod bad_input;
mod commands;
mod faults;
mod support;
