# Scrapes raced with the timeout of their connection

A model that tested the [fix for the metrics token](metrics-token-excludes-hub.md) found it. That fix closed a monitor's connection after 10 s without notice, so 9 of 400 scrapes over HTTP/1.1 failed.

**Fix.** Unless it has the hub's token, a scrape over HTTP/1.1 gets `Connection: close`.

**Test.** `monitor_is_told_that_its_connection_closes`.
