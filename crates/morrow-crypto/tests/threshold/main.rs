//! Threshold signatures through the public interface. `bls12_381`, which shares no code with
//! `blst`, builds the hostile points and plays the naive verifiers.

mod arithmetic;
mod certificate_attacks;
mod collector;
mod encoding;
mod fixture;
mod key_attacks;
mod oracle;
mod properties;
mod share_attacks;
mod vote_attacks;
