# A generation readmitted the revoked client of an absent member

A model that attacked [the first fix](restore-readmits-revoked-client.md) found it. Only a member's own validator kept its record outside the data directory. If that validator missed the generation, the restored record applied, and admitted the revoked certificate.

Every validator now keeps every record in its key directory, so one of them suffices. It writes another member's record at once, and then at most once a minute, which bounds what hostile members can cause.
A second edit within that minute is safe only at the member's own validator until the minute ends.

Tests: `key_directory_keeps_the_latest_record_for_a_restored_data_directory`, which now uses another member's record, and `record_of_another_member_is_saved_once_a_minute`.
