# The metrics token could take all of a gateway's connections

A model that tested the limits found it. A monitor opened every connection and scraped once on each, and the hub could not connect.

**Cause.** Any token made a connection exempt from eviction and from the limits on strangers.

**Fix.** Only the hub's token does. A monitor's connection now closes after 10 s or a few streams, and its client opens another.

**Test.** `metrics_token_lifts_no_limit_of_its_connection`.
