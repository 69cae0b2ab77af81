# The status page called a restored network cut off

A model that tested the fixes of release 0.5.1 found it. With all validators on restored data, the page advised a check of the
firewall, while `/readyz` advised `morrow recover`.

## Cause

In a stall, each peer without a vote counts as failed. The page tested for a majority of failed peers before the known causes of a halt.

## Fix and options

The need for a generation comes first, because it rests on the current claims of a quorum or on the validator's own state. The other
known causes stay after the test, because a validator that is cut off can also lack final blocks.

## Test

`test_restored_network_is_not_shown_as_cut_off`.
