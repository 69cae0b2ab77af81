# One read error erased proofs and handovers

A model that followed other models' unproven leads found it. One injected `EIO` during a start left one of two proofs in `evidence.log`, with no copy
and no log line.

**Cause.** A start read each permanent log twice. The first read took the error for damage, the second found the file intact and made no copy, and the
file was rewritten from the first.

**Fix.** One read now decides both. A failed read is tried three times, and never counts as a torn tail, in the vote log either. A damaged file is
renamed, and every later start searches it for records that verify. Commands that only read fail instead of returning a shorter list.

**Options.** Retries alone do not cover a longer outage of the volume. A copy lacks exactly the sectors that were unreadable, so the original is kept
instead.

**Cost.** `evidence export` and `archive export` fail on a damaged log until the next start.

**Test.** `read_errors::one_failed_read_at_any_offset_loses_no_evidence`, `evidence_that_was_unreadable_during_one_start_is_found_by_the_next` and
`unreadable_vote_above_the_watermark_is_no_torn_tail`.
