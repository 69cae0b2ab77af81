# Tests for the faults that have broken BFT systems

Each fault below has broken this or another BFT system, so it has a test. Run one with `cargo test --workspace NAME`.
The word before a test names its crate: `morrow` runs real processes, `sim` uses the [simulator](../docs/internals/simulator.md), and `core` scripts single messages.

## Signatures

| Fault | Outcome | Tests |
|---|---|---|
| f validators sign two blocks and the honest ones split evenly, at n = 5, 6 and 150 | At most one certificate | core `equivocation_with_an_even_split_certifies_at_most_one_block` |
| Offsets that cancel: across two signers, one signer's vote and seed, a certificate's halves, or two certificates | All are refused, and the leaders do not change | crypto `offsets_across_two_signers`, `offsets_across_vote_and_seed`, `offset_between_vote_and_seed_is_refused`, `offset_between_two_certificates_is_refused`; sim `leaders_are_the_same_in_every_scenario_on_the_same_keys` |
| A transfer whose R has a small-order component | One verdict, alone and in 1,000 batches | crypto `small_order_component_in_r_has_one_verdict_in_1000_batches` |
| A transfer from the zero key or another small-order key | Refused at admission and in a batch | morrow `small_order_senders_are_refused_at_admission`; crypto `small_order_keys_are_refused_although_zip_215_accepts_them`; core `batch_with_a_transfer_from_the_zero_key_is_refused` |
| An identity, off-subgroup or non-canonical point as a key, share or certificate | No result changes, and nothing panics | crypto `identity_and_off_subgroup_keys_are_refused`, `malformed_shares_are_blamed`, `torsion_on_shares_changes_no_certificate`, `a_signature_has_exactly_one_encoding`, `torsion_on_either_signature_is_refused` |
| One share less than a quorum, a quorum, and n shares | The first waits; the others certify with no fallback | crypto `honest_votes_certify_with_no_fallback`; core `certificate_needs_exactly_a_quorum` |

## Restart and disk

| Fault | Outcome | Tests |
|---|---|---|
| A validator nullifies a view, gets its notarization late, prunes, restarts and resends | No finalize vote for that view | core `no_finalize_vote_after_a_nullify_vote_and_a_restart` |
| A power cut at every write, sync and send | No conflicting signatures | sim `power_cut_at_every_step_of_a_view_causes_no_conflicting_vote`; storage `a_power_cut_at_every_operation_loses_nothing_synced` |
| One sync fails with `EIO` or `ENOSPC`, and the next would succeed | No vote or receipt, and exit code 1 | morrow `one_failed_vote_log_sync_stops_the_validator_without_a_receipt`, `one_failed_data_log_sync_stops_the_validator_without_a_receipt`; core `vote_waits_for_the_log_sync`; storage `a_failed_sync_poisons_each_log_although_the_next_would_succeed` |
| The last record is cut at every byte | The tail is trimmed | storage `an_unsynced_record_cut_at_every_byte_is_trimmed`, `an_unsynced_block_cut_at_every_byte_is_trimmed` |
| A bit flips in any byte, lengths included | The damage is detected and never served | storage `every_flipped_bit_is_lost_state_even_in_the_last_record`, `a_flipped_bit_in_any_byte_is_never_served_and_is_repaired` |
| The data directory is deleted within a view, and the key is kept | No second vote | sim `wipe_at_any_time_of_a_view_causes_no_second_vote`; morrow `wiped_validator_recovers_large_blocks_and_votes_again` |
| Two processes run on one key | No fork, and an alert | morrow `two_processes_with_one_key_raise_an_alert_and_cause_no_fork`; sim `twins_cannot_fork_an_evenly_split_network` |

## Catch-up and liveness

| Fault | Outcome | Tests |
|---|---|---|
| A peer claims height `u64::MAX`, then less, then goes silent | Only a certificate moves the target | core `peer_that_claims_any_height_and_goes_silent_does_not_move_the_target`, `claimed_height_does_not_move_the_target` |
| A gapped or wrongly certified block arrives before the honest one | It is dropped, and requested elsewhere | core `gapped_or_wrongly_certified_chunk_is_dropped_and_requested_elsewhere`, `wrong_block_is_dropped_and_requested_elsewhere` |
| Each honest validator alone holds the notarization of a view that the others saw nullified | A block finalizes after healing | core `blocks_finalize_after_validators_hold_different_certificates`; sim `blocks_resume_after_validators_hold_different_certificates` |

## Clocks, silent failures and signals

`.ci/check-faults` also runs these under load, as [harness faults](../harness/README.md#local-faults), with slow disks and links.

| Fault | Outcome | Tests |
|---|---|---|
| A quorum's clocks step ahead or back, while running or across a restart | Nothing is pruned early, and payments resume within a minute. Ids expire early only after a [start under clocks that are ahead](../docs/operate/clocks.md#limits). | morrow `clocks_a_year_ahead_expire_and_prune_nothing` |
| A proxy discards the data of connections that stay open | They are replaced, and an isolated validator is neither ready nor voting | morrow `idle_connections_that_a_proxy_discards_are_replaced` |
| Links break in one direction or both, and one validator still reaches all | Payments continue through it. A relay that drops, stalls or slows is replaced. | morrow `broken_link_is_relayed_until_it_is_repaired`, `relay_that_slows_its_tunnels_is_replaced` |
| Every sync blocks, on one validator or on all | Their signals become false, and they recover without a restart | morrow `blocked_data_log_fails_every_signal_bounds_memory_and_recovers` |
| Every validator is wiped in turn, as soon as `/safez` allows | A quorum always holds the log | morrow `wipes_gated_on_the_next_validators_signal_lose_nothing` |

## Limits

| Fault | Outcome | Tests |
|---|---|---|
| 49 peers of 150 send a million messages for the next view and for views 10^9 ahead | At most 8 are kept per peer, and honest early votes count | core `million_early_messages_from_49_peers_are_capped_and_honest_early_votes_count` |
| A block of 128 to 132 MiB, in which every lane has used all its memory | It passes through lanes, catch-up and the client stream | morrow `block_of_full_lanes_is_ordered_fetched_and_streamed` |
| One byte more than the largest transfer, batch, chunk, frame or request | Refused | types `the_longest_memo_passes_and_one_more_byte_is_refused`; core `largest_batch_is_ordered_and_one_more_byte_is_refused`; client `largest_transfers_stay_within_the_response_limit`; node `largest_frame_passes_and_longer_ones_are_refused`; morrow `malformed_and_oversized_requests_are_refused` |
| A length prefix of 4 GiB, or a list with too many entries | Refused before allocation | node `oversized_length_is_refused_before_allocation`; types `a_length_prefix_of_4_gib_is_an_error`; morrow `length_prefix_of_4_gib_is_refused_before_its_message`; api `one_entry_above_the_limit_is_refused_in_each_list` |
| 20 times the sustainable load | A retryable `busy`, flat memory, and views at their pace | `.ci/check-overload`; morrow `submissions_above_the_quota_are_busy_and_the_quota_is_returned` |
| Each field of a vote, block, certificate or receipt is changed in turn | Refused | types `a_changed_vote_signer_or_network_is_refused`, `a_changed_block_is_refused`, `a_changed_certificate_is_refused`, `a_changed_receipt_is_refused`; core `proposal_with_any_wrong_field_gets_no_vote` |

A block has no size limit of its own. It is bounded by the [limits on lanes](../docs/internals/architecture.md#limits-in-the-core),
and every message that carries a part of it has a limit.

## Transfers and readers

| Fault | Outcome | Tests |
|---|---|---|
| A final transfer is resubmitted after a restart, and a hostile lane repeats it | It is ordered once, and the retry gets the first receipt | core `resubmitted_and_replayed_transfer_is_ordered_once` |
| One transfer has two valid signatures, each sent to half the network | It is ordered once, with the same bytes everywhere | morrow `transfer_with_two_valid_signatures_is_ordered_once_with_the_same_bytes` |
| 1,000 stream readers stop reading and keep their sockets | Transfers are still acknowledged, and each reader resumes with no gap | morrow `stalled_readers_cost_little_and_resume_without_a_gap` |

## Connections and determinism

| Fault | Outcome | Tests |
|---|---|---|
| 200 idle sockets and 1,000 aborted handshakes while 149 peers dial | The mesh completes, and counters return to their baseline | node `mesh_of_149_peers_completes_among_idle_sockets_and_aborted_handshakes`; morrow `idle_sockets_and_aborted_handshakes_do_not_keep_peers_out` |
| One seed in fresh processes, in debug and release builds, on 1 and 8 cores, with a timer and a message due at one instant | Identical traces | morrow `trace_does_not_depend_on_the_core_count`; sim `trace_hashes_match_the_pinned_ones`, `a_timer_and_a_message_at_one_instant_keep_their_order`; `.ci/check-traces` |
