# One client's streams took the credit of other banks

A model that tested the limits found it. A client flooded one stream and kept 3,999 more barely active. Another bank's credit fell from 1.7 MB/s to 634 bytes/s.

**Cause.** The equal share was one stream's.

**Fix.** The rate is divided among the clients, and each client's part among its streams. Malformed bytes still count as use, which costs the others no more than a valid flood does.

**Test.** `many_streams_of_one_client_share_its_part`.
