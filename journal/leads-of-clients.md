# Leads about the clients

Models noted these from reading. Each real one is fixed, and has a test in `morrow-client`.

| Lead | Result | Fix | Test |
|---|---|---|---|
| A search beyond the log without a quorum says "cannot determine the current members". | Real | `ClientError::UnconfirmedHeight` names the block and the missing quorum. | `search_beyond_the_log_names_the_missing_quorum` |
| A search on a halted network waits 5 s for a silent node at each step. | Real | Once f + 1 unready nodes agree on a header, the others get 1 s. | `silent_node_does_not_delay_each_header_of_a_halted_network` |
| The discovery of members waits 10 s for a silent node before it reports a change or polls again. | Real | Each request runs and reports by itself. | `silent_node_does_not_delay_the_discovery_of_a_change` |
| A follower identifies sources by their URL, which a hostile record can copy. | Real: that member's refusal excluded the honest one. | A source is its member id and its URL. | `refusal_does_not_count_for_another_member_with_the_same_url` |
| A wrong clock and a paused node end a submission as `unknown`. | [Intended without a quorum, and one needless wait was real](bugs/skewed-submit-unknown.md) | | |
| Withdrawn blocks look new while block time is ahead. | [Real](bugs/old-header-proves-generation.md) | | |

These were only read again.

| Lead | Result |
|---|---|
| A record that drops its API address keeps the old one. | No longer: the record replaces the address with an empty one. |
| `sink postgres --to-height` asks no node. | No longer: it confirms the generation first. |
| A search refuses an unready observer's block once a ready node has pruned it. | Intended, because that block may be one that the network has lost. |
| Python and Rust accept different alterations of `generations` and `trust` in a genesis file. | The file is the root of trust, so whoever alters it can do more. An invalid group key verifies nothing. |
| A validator that backfills can store a block that retired shares have forged. | History is fetched downward, against each successor's `previous`. A validator that is a few blocks behind a handover fetched upward, and [did store one](bugs/upward-fetch-stores-forged-block.md), which is fixed. |
