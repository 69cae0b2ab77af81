# A stranger's fragment got the hub's payments refused

Found by a model that tested the clients and connectors. No release had this bug.
Behind nginx with pooled connections, an anonymous `GET /x#1` made the hub's next payment get a final 400.

## Cause

The [check for fragments](gateway-drops-fragment.md) marked a connection, not a request. A 401 left an HTTP/1 connection open, and HTTP/2 kept a marked path for good.

## Fix

In HTTP/2, the header filter turns the `#` into `?`, so the check for query strings refuses exactly that request. Removing a mark at its first use was rejected: of two concurrent requests, the valid one could take it, and the other would be paid.

An HTTP/1 connection closes after any response once it is marked. It also closes after a request that has a body and lacks the hub's token, because that body can set the mark after the response.
Editing the request line would need a second parser of HTTP/1, to tell it from a body.

## Cost

A proxy opens a new connection after each such request.

## Tests

`connection_closes_after_a_request_that_may_mark_it_with_a_fragment` and `fragment_fails_only_its_own_http2_request`.
