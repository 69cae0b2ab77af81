//! Tests of the client against validators that fail, stall and lie.

mod answers;
mod chain;
mod connections;
mod connector;
mod failover;
mod generations;
mod group_keys;
mod grpc;
mod history;
mod listing;
mod malformed_responses;
mod membership;
mod receipt_file;
mod routing;
mod spreading;
mod support;
mod trust_vectors;
mod wire;
