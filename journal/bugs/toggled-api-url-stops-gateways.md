# A member that removed and restored its API URL stopped other banks' gateways

A model that tested the clients found it before the release. Two of seven members published a silent URL, and one toggled it every 5 s. A gateway was unready for 95% of the time, and its payments ended with 504. With the APIs of all honest members it was 17%. An observer stored 2 of 40 blocks.

**Cause.** Each toggle changed the number of members with a URL, so the gateway replaced its client and its payer. With over a third of its list silent, a new client's first answer takes 5 s, which is also the interval of the polls.

**Fix.**

1. A member that removes its URL keeps its connector, which fails at once, until the operator loads the node list again. Only a departure or a first URL builds a new client.
2. The gateway keeps its current payer until the new one is ready, for at most 15 s. Otherwise each of 49 hostile members could still stop it once.
3. An observer changes the sources of its new blocks at most every 15 s, for the same reason.

Dropping the connector at the next change would let two members take turns for ever. SIGHUP still applies at once, because it can withdraw a token.

**Cost.** A member without a URL counts as `unavailable` until SIGHUP or a restart. A change of members, and a SIGHUP behind it, take effect up to 15 s later.

**Tests.** `member_that_toggles_a_silent_url_does_not_make_the_gateway_unready` and `frequent_changes_of_the_sources_do_not_stop_the_observer`.
