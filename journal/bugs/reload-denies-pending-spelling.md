# After a reload, a request that paid got 400

Found by a model that tested reloads on real processes. `inv-1` was sent under the id of the open attempt `INV-1`. A reload then removed its receiver from the allowed ones, and the waiting request got `invalid_request`. Its transfer was ordered.

**Cause.** A spelling that shares another one's id never counted as recorded, so each repeat met the limits for new payments. A repeat with other contents also replaced the recorded ones.

**Fix.** It counts as recorded once the attempt lists it, and other contents conflict, as for any attempt.

**Test.** `spelling_that_has_competed_for_an_id_is_pending_like_any_attempt`.
