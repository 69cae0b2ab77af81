//! Clients replace dead connections.
