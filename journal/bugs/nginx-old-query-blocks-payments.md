# One query for a pruned receipt blocked all payments behind nginx

A model that tested the shipped proxies found it. Both gateways answered 503 for a pruned block. nginx counted each as a failure, disabled both for 10 s, and answered payments with 502.

**Fix.** No status counts as a server's failure any more. A 503 is repeated once on the second gateway.

**Test.** `test_unavailable_answers_disable_no_gateway`.
