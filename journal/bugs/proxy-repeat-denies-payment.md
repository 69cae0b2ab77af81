# A proxy returned a refusal for a request that had paid

A model that tested the shipped proxies found it. The first gateway sent a payment and was killed. nginx repeated the request on a gateway with an older token or list of receivers, and returned its 400 or 401, which mean that nothing was paid.

**Fix.** In both proxies, 400, 401, 408, 413 and 429 become 503 if the request was repeated. Neither repeats a batch, whose refusals are inside a body with status 200. The hub repeats after 503, as it always had to.

**Options.** Repeating only unsent requests would fail every payment in flight at a kill. nginx cannot change a status by `$upstream_status` without losing the body of every refusal, so the repeat has a location of its own.

**Test.** `test_only_the_answer_to_a_repeated_request_is_no_refusal`.
