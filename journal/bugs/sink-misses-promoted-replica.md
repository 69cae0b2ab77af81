# The sink never tried its second host

A model that tested the public interfaces found it. The first host accepted TCP and hung. The library's timeout covers only TCP, and every attempt began at that host.

**Fix.** With several hosts, an attempt in a random order joins the first one every 2 s. The library cannot remove a host from a configuration, so a fixed rotation would have to copy every setting.

**Test.** `test_host_that_hangs_does_not_hide_the_next_one`.
