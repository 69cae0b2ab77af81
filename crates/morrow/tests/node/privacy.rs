//! What other local users and expired certificates can reach.
