# HAProxy paid a request that the hub had abandoned

A model that tested the proxies suspected it, and a test with HAProxy 2.6 confirmed it. The first gateway held a payment, and the hub closed its connection. When that gateway failed, HAProxy repeated the request on the second, which paid it. A frozen gateway delays that by up to 70 s. nginx did not repeat it.

**Cause.** Without `option abortonclose`, HAProxy ignores that its client has closed.

**Fix.** Both the outer and the inner proxy have that option. It also works for a client with HTTP/2.

**What failed.** The option alone made HAProxy answer 400 to a client that closes only its sending side, and two of five such requests were paid. A 400 says that nothing was paid, so HAProxy's own 400 now becomes 503.

**Cost.** Such a client gets 503 instead of its receipt. A gateway that already has the request can still pay it, so only a deadline bounds the time of a payment.

**Tests.** `test_request_that_the_hub_has_abandoned_is_not_repeated` and `test_half_closed_request_gets_no_refusal`.
