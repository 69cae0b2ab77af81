# A recorded client certificate expired without a warning

A model that followed the manual found it. The report of expiry times covered only the files of `api.tls.clients`. A gateway whose certificate was only in its bank's record lost every validator at the expiry, with no earlier log line or metric.

A validator now also reports each client certificate of its own member's record, in the log and in `morrow_certificate_expiry_timestamp_seconds`. Each counts alone, so listing a renewal does not end the warning while the old one is listed.
Other members' records are left out: their owners must act, and a hostile member could raise every bank's alert.

Test: `each_recorded_certificate_gets_its_own_warning`, and a step of `sponsored_certificate_ends_with_the_removal_of_its_joiner`.
