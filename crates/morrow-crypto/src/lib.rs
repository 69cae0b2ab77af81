//! Threshold BLS share verification, Ed25519 and hashing.
