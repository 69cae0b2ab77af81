//! Validators whose wall clocks are wrong.
