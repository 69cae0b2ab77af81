//! A reference is paid once.
