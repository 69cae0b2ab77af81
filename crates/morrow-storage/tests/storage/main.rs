//! Tests of the public interface.

mod blocks;
mod chain;
