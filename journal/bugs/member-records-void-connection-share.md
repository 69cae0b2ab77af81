# Member records reduced the guaranteed connections to 0

A model that tested limits found it. The check of the limit on open files counted only client files, but the pool was divided among the clients of records too. At the lowest accepted limit, each share rounded to 0, and one member's client locked a bank out of its own validator.

With `api.tls`, the check now counts one client for each member. Counting only the published records was rejected, because other members could then keep a validator from starting.

Cost: such a validator needs a higher limit on open files, which its error names.

Test: `lowest_limit_with_tls_guarantees_connections_after_every_member_has_published`.
