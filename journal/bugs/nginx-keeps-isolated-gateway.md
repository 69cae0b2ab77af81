# nginx never left a gateway that reached no validator

A model that tested the shipped proxies found it. The first gateway answered 504 after 60 s, which nginx counted as a success, so every repeat went there again.

**Fix.** nginx has no active health check, so each request first asks the first gateway's `/readyz`, and goes to the second if that fails.

**Options.** A gateway that answers 503 while it has no recent block would fail payments in every short outage of the network, which they now outlast.

**Cost.** One more request on an open connection for each request. The first version asked with GET. A model that tested the fix found that nginx then closed the connection, so each payment cost a TLS handshake. It now asks with HEAD. The suite has no test for that.

**Test.** `test_gateway_that_is_not_ready_gets_no_payment`.
