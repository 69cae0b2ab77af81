# A gateway never closed an idle HTTP/2 connection

A model that tested the limits found it. The idle timeout was only the interval of pings, which every library answers.

**Fix.** Each request holds a guard until the end of its response, and a connection without one for 120 s closes gracefully.

**Test.** `connection_is_idle_only_after_its_last_request`.
