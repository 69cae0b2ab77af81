# A removal by a generation locked out a bank's own unnamed client

A model that tested the operator's tools found it. After an offline change with `--remove`, a ready validator refused its own bank's client, and no step had said so.

**Cause.** Only `reconfigure ready` checked `api.tls.client_members`, and the procedure for lost keys has no such step.

**Fix.** While the member has an offline change, `recover approve` and `install` make that check.

**Test.** `offline_removal_is_not_approved_while_a_client_has_no_member`.
