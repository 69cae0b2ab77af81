# A gateway on a slow link stayed unready

A model that tested the gateway's readiness found it, also in release 0.5.0. With a round trip of 1.4 s to every validator, `/readyz` failed in 40 of 40 samples, although a payment took 2 s.

**Cause.** A page takes three round trips, and is then no longer recent. It therefore costs a request for the latest header, and one that follows a gap of 3 s costs a check of continuity. Those make the next page late too.
Readiness counted that time as a wait for a block, which is overdue after 7 s. A payment needs no block that recent.

**Fix.** The gateway is also ready while its pages keep up with a growing log: the latest is its source's last, and has a block above the end of the log that an earlier check has fetched.
That holds until an empty or failed page, and for at most ten times the duration of that fetch, four times the duration of the page, and 60 s. On a fast link those limits are below the 7 s, so nothing changes.

| Option | Result |
|---|---|
| Run the checks concurrently, on reused connections | Not built. By calculation, a page of 4.2 s and checks of 2.8 s still exceed the limit, because a block's age counts from its arrival. |
| Fetch the next page during the checks | Not built. It changes which reads the protection against withdrawn blocks compares. |
| A longer unchecked gap | It weakens that protection. |
| **Do not count the checks as a stall** | Chosen. It removes no check. |

**Cost.** On such a link, a halt, a full disk and the departure of `--token-member` show up to a minute later, or more while a page is being checked. A payment at the end of a slot still waits for up to two pages.

**Test.** `gateway_that_pays_over_long_round_trips_stays_ready`, which also ends with a halt.
