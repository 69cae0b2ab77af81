# The remedy for lost id directories voided every vote log

**Found by** a model that tested the manual on real processes.

**Symptom.** After the documented deletion of `directory-id`, every start marked its intact log as lost, if the key directory had the id of a run without an id directory.

**Cause.** The id directory inherited that old id, and the absent one was behind it. The rule that skips a stale id needed the deleted file.

**Fix.** For a data directory without an id, the key directory's id is stale if the log has a later vote than that directory records. A wiped or outdated directory has none.

**Changed test.** `new_id_directory_inherits_the_id_and_the_vote_serial` stood for another data directory with a log that had a vote serial and no id. Only the remedy makes that state, so that directory now has an earlier id, and must still be refused.

**Test.** Storage `log_without_an_id_is_intact_beside_an_older_key_directory`.
