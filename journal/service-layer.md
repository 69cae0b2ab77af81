# One service layer, and the gateway's limits

## Problem

The validator had learned one protection after another: a log queue, a write timeout, a higher limit on HTTP/2 cancellations, revocation at a reload. The
gateway, written separately, had none of them. `morrow-service` now holds what the three services share. The accept loops stay apart, because a validator admits
a client at the handshake and the gateway at its first request.

## Decisions

| Fault | Chosen | Rejected |
|---|---|---|
| 20 hubs that stopped reading held all permits, still after 181 s | A 30 s timer travels with each part of a response until it is written | `TCP_USER_TIMEOUT` alone misses an HTTP/2 client that reads the socket and withholds its window. Freeing the permit before the write leaves the memory of responses unbounded. |
| 16 uploads of one byte reserved all 256 MiB | Count bytes as they arrive | Refusing chunked bodies, which would not stop a declared length |
| Abandoned requests held permits for minutes | A disconnect cancels the request, and one deadline covers it | The detached task was deliberate: it bounded the transfers in flight. The client's own limit, set to twice `--max-pending`, now does that. With a deadline alone, a hub that repeats every 5 s holds 12 permits for each payment. |
| An oversized body got a broken pipe | Discard the rest of any unread body, for up to 30 s | A lingering close on the socket would make SIGTERM wait for every idle connection. |
| A reload kept the client certificate and the node list | Build a new client and payer on the same state file | A client with mutable connectors would need every stream, lookup and timer to handle a changing set of validators. |
| `/metrics` needed the token that can pay | A token of its own, and none on loopback | No token anywhere would publish a bank's payment volume on a public listener. |

A first version of the drain had only the overall limit. A client that had read the 413 and waited for the close then waited 30 s, so a pause of 5 s ends it too.

I first made the gateway ready only if its latest block was recent by the wall clock, as the observer is. That fails for an hour or more while block time lags a
corrected clock, although payments work. The payer already knows whether it is at the latest block.

## Node lists

Polling 150 validators for their membership would open 150 TLS connections each time. A header's view names its epoch, so a service surveys its list when
that rises, and otherwise every five minutes. A validator's own claim is not enough, because one that was cut off never learns of its removal. The survey
takes the latest handover that any node proves.

## Damaged segments

With the first sector zeroed, the watermark was invalid, so every frame counted as a torn tail, and a start cut 433,046 bytes to 91. An invalid watermark now makes
the rest of the file damage. Refusing to start would also keep the bytes, but would stop a validator that can fetch every block.

Resuming the scan at the next valid frame header is unsafe: checksums and offsets are predictable, so a client can place a whole forged block in a memo.
Requiring an unbroken run of frames to the end of the file does not help, since a hostile validator controls a batch to its last byte. The search therefore
yields untrusted blocks, and the observer verifies and stores them as it does a source's. A validator only keeps the file. A kill during that search
leaves the bytes in place, and deleting the manifest repeats it.
