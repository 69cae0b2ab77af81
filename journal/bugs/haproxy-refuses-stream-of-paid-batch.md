# HAProxy made HTTP libraries repeat a batch unseen

A model that tested the [fix of hidden repeats](proxy-repeat-denies-payment.md) found it. A gateway was killed with a batch in flight. HAProxy reset the stream with `REFUSED_STREAM`, curl repeated it silently, and the second gateway's refusal denied payments that were in the log.

**Cause.** HAProxy sends 502 only for the first request of a client's connection. It aborts any other, so that the client repeats it.

**Fix.** An outer proxy gives each request its own connection to an inner one, over an abstract socket. The inner one always answers.

**Options.** Repeating batches in HAProxy works only up to one buffer. `http-reuse never` and `option httpclose` alone change nothing, because the client's connection decides.

**Cost.** The hub gets 4,096 connections instead of 8,192, and each request opens a local one.

**Limit.** A library can also repeat a request when its own connection to a gateway or proxy breaks. The hub must turn that off, or treat refusals as unknown.

**Test.** `test_failure_of_a_gateway_is_answered_on_a_reused_connection`.
