"""A fault harness and history checker that use only the public interfaces of `morrow`."""
