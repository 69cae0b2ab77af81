# Lost batches did not delay `/safez`

A model that followed other models' unproven leads found it. A validator that kept only `votes.log` passed `/safez` within two views, while peers
still counted its reports.

**Cause.** The wait for a lease depended on the vote floor alone.

**Fix.** A start that finds the manifest, a recent segment or an unordered batch missing or damaged writes the vote log's highest view to the file
`batch-loss`. So does one whose blocks are older than the vote log's prune floor. The validator is not whole until a lease after that view.

**Options.** Dropping the vote floor would reuse the existing wait, but damaged segments on more than f validators would then halt the network. A flag
in memory would not survive a second restart.

**Cost.** After such damage, `/safez` fails for a lease, plus the views that fit into the 5 s for which the vote log can lag.

**Test.** `lost_files::loss_of_a_batch_is_remembered_across_restarts` and `health::validator_that_keeps_only_its_vote_log_is_not_whole_for_a_lease`.
