# What the gRPC libraries do not do by default

## The problem

Both clients were written from the libraries' examples. Reading tonic 0.14's source, and trying each credential mistake
against real validators, found these mismatches.

| Assumption | Reality | Fix |
|---|---|---|
| tonic's `connect_timeout` bounds a connection attempt | It covers TCP only, and the channel's worker keeps the socket after the call is dropped. A server that accepts and stays silent cost one descriptor at each reconnect, every 10 s. In the test the socket was still open after 40 s. | `ClientTlsConfig::timeout` |
| A dead connection is noticed | Neither library pings by default, and lookups reuse their connections | Pings every 15 s |
| An authority file without a certificate is an error | tonic builds an empty trust store and reports `UnknownIssuer`. grpcio falls back to its default authorities, and connected to a validator that one of those had signed. | Both refuse the file |
| A refused client certificate fails the handshake | In TLS 1.3 the client finishes first, and often sees only a broken pipe | The Rust message names the likely cause |
| `http` to a remote validator fails before anything is sent | HTTP/2 without TLS sends at once | `http` is for loopback only |
| An answer comes from the expected validator | Only the Rust submit stream checked. Lookups and Python believed `expired` from another network, for which it is true, and from two addresses of one validator | `GetStatus` on the same channel after the answer |

Python asks for the status as a second asynchronous call. A blocking call, made once per connection, would be shorter, but
would let one validator stall every pending transfer.

These held: the 2 MiB response limit, host name checks, IPv6 addresses, and grpcio's capped reconnect backoff.

## Pings are not progress

Pings and heartbeats prove that the other end's HTTP/2 task runs. Tests with a proxy that forgets its connections, and with
servers that answer pings only, found these faults.

| Fault | Fix |
|---|---|
| A Rust submit stream with heartbeats and no results was kept for ever | Reopen it after eight attempt timeouts without a result |
| Lookups, and every Python call, reused a dead channel until the pings gave up after 30 s or more, or for ever if they were answered | Replace the channel when a call times out. A Rust lookup's calls outlive the lookup, or they would never time out. Python block streams get channels of their own. |
| A follower waited 5 s for each dead address in turn | Open streams to a doubling number of validators after 2 s |
| tonic resolves names in tokio's blocking pool, and dropping a runtime waits for that pool | One detached thread for each validator |
| A follower with a slow clock took old blocks for live ones, and stayed with a validator that replayed them at the live rate | Ask another validator for a much later certified header |

Options that were rejected:

- **Reopen a stream without results whatever its heartbeats say.** A stalled network would then make every client resend
  everything. A validator that is not ready keeps its stream.
- **Compare heights with `GetStatus`.** It is cheaper than a header, but unproven, so a hostile validator could move a follower at will.
- **Always demand twice the live rate.** It needs no clock, but a live follower would switch every 8 s, a third of the time to a hostile validator.

A follower keeps the turns of the validators that a faster one overtook. Otherwise a hostile validator that opens at once and
stalls could be chosen for ever.

grpcio's resolver was not tested with a name that hangs.

## Cancelled calls

Reading the client beside tokio's documentation of cancellation and timers found three more faults.

| Fault | Effect | Fix |
|---|---|---|
| `Follower::next_block` kept its timeouts in the call's own future | A caller that cancelled it every 50 ms, as a `select!` loop does, got no block in 120 s while the first validator stalled | The follower keeps the unfinished read, and the next call resumes it |
| `generate_id` cleared the bound on block time that an expiry had shown before it fetched a header | After a cancellation, the next id was an hour too old and would have expired again | The bound is cleared after the fetch |
| An `Interval` delivers all missed ticks at once by default | After a pause, each missed tick doubled the number of hedged calls, up to all validators | A pause counts as one tick |

The existing test of cancellation used only honest validators, so it showed that no block was skipped, and not that one would arrive.
Morrow's own commands never resume a cancelled follower, so only programs that use the library could meet the first fault.

Two other fixes for it were rejected. Moving each timeout into the follower's fields would also need the half-open streams there, and
any later `await` could bring the fault back. Reading in a spawned task would move verification onto the runtime's worker, which `morrow follow` avoids.
