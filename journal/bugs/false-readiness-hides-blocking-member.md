# One member could block a change without being named

A model that played a hostile member found it. `status` counted any `readiness` field, while the assembly of a package verified the signature and dropped it in silence. Admins saw that nobody was missing, and so could not skip the member.

The set now verifies the signature once, at the insertion, and reports a false one as not ready, with the cause. `status` also names a member that has signed for another configuration than f + 1 others.
The document itself is still accepted, because summaries would otherwise differ for good from those of peers with 0.5.0.

Test: `readiness_with_an_invalid_signature_does_not_count`.
