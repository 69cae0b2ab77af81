# One added key link made every later handover invalid

Two models that tested the core and the operator's tools found it. A hostile member put a handover's own link into its `earlier_links`. It served that to a wiped validator, or wrote it into its report for a recovery.
Honest validators then built the next handover with that link twice, which no verifier accepted. Clients, changes, wipes and further generations all failed from then on.

**Cause.** No certificate covers the list. The check compared only its end with the earlier keys of the generation, so it accepted anything if there was none.

**Fix.** Only links below the handover count, and each once. A list with a repeated link verifies, so a network that 0.5.0 has damaged in this way works again.

**Options.** Refusing such a list would also refuse a genesis file whose generation holds one. Removing the link while decoding would change that generation's id.

**Test.** `added_key_links_reach_no_later_handover`.
