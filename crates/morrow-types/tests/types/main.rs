//! Tests of the public interface, with real signatures.

mod clock;
mod clock_witness;
mod encoding;
mod epochs;
mod evidence;
mod fixture;
mod memo;
mod merkle;
mod network;
mod report;
mod tampering;
mod transfer;
mod trust;
