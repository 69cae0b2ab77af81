//! Health signals are true only while the validator does its job.
