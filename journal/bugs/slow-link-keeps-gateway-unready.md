# A gateway on a slow link stays unready

**This is open.** A model that tested the gateway's readiness found it, also in release 0.5.0. With a round trip of 1.4 s to every validator, `/readyz` failed in 40 of 40 samples, although a payment took 2 s.

**Cause, by reading.** A page that is not recent costs a request for the latest header, and one that follows a gap of 3 s costs a check of continuity. Those make the next page late too.

**Idea.** Fetch the next page during the checks, and let both share one header. A longer unchecked gap would weaken the protection against withdrawn blocks.

Running the checks concurrently is not enough, by calculation. Each request for a header opens a connection, so the latest header takes four round trips, and a page two. That is 8.4 s, and a block is overdue after 7 s. The requests must also keep their connections.

**Test.** `known_issue_gateway_that_pays_over_long_round_trips_stays_ready`.
