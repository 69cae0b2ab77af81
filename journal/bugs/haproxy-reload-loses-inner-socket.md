# A failed reload by `-sf` costs HAProxy its inner socket (open)

A model that tested [a fix](haproxy-socket-leaks-token.md) saw it, and another repeated it with HAProxy 2.6.

**Symptom.** A new process that is started with `-sf` fails at any `bind`. The old one resumes, but answers each request of the hub with 503, until a reload succeeds.

**Cause.** The new process has already replaced the socket file, and does not put the old one back. A master that gets SIGUSR2 passes the open socket on instead.

| Option | Result |
|---|---|
| Put the failing `bind` before or after the socket | 503 in both orders, with and without `-W`, because HAProxy tries every listener |
| Refuse to start without a master | `HAPROXY_MWORKER` is not yet set when the file is parsed, and a second master with `-sf` has the same fault. |
| A path for each process | We found no variable that differs between two starts. |
| Use the gateways directly while the socket fails (reasoned) | Clients would again repeat requests unseen, which the inner proxy prevents. |
| An inner TCP connection with TLS (not built) | It needs no file, but costs a handshake for each request. **It is left to try.** |

The first lines of the configuration now name SIGUSR2.

**Test.** `test_known_issue_failed_reload_by_a_new_haproxy_keeps_the_inner_socket`.
