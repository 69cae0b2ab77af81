# A refusal by grpcio did not end readiness

Found by a model that tested the fixes of health signals on real processes.
Only the alert `certificate_expired` counted as a refusal of an expired issuer, and grpcio's refusal does not arrive as that alert.

[`bugs/expired-issuer-reports-ready.md`](expired-issuer-reports-ready.md) describes the mechanism and what was changed.

## Test

`refusal_of_an_expired_issuer_needs_no_alert`.
