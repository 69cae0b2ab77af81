# The metrics token could exhaust a gateway's memory

A model that tested the limits found it. A monitor sent 16,000 requests on each connection and read no answer, which took 148 MiB for each. It has the cause, the fix and the test of [the exhausted connections](metrics-token-excludes-hub.md).
