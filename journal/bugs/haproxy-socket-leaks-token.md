# A local process could take HAProxy's inner socket, and the hub's token

A model that tested the proxies suspected it, and HAProxy 2.6 confirmed it. Only the unreleased configuration had that socket.

**Symptom.** A process that binds the abstract socket first keeps HAProxy from starting. During a soft stop, HAProxy releases the socket while it still serves the hub's connections. A process that bound it then received the next request, with its bearer token.

**Cause.** An abstract socket has no owner and no permissions.

**Fix.** The socket is `/run/morrow-haproxy-ADDRESS.sock`, with mode 600, in a directory that only root can write. A loopback port would have the same fault.

**A wrong first fix.** It had a fixed path. A model that tested it started a second HAProxy on the machine, which replaced that file without an error, and got the first one's requests: another key paid a reference again.
One variable now gives both the hub's address and the path, so an edit cannot change only one of them.

A reload by `-sf` that fails at another `bind` also [loses the socket](haproxy-reload-loses-inner-socket.md), as it did with the abstract one. A failed reload by the master of `-W` left the proxy working.

**Cost.** HAProxy must start as root, as its `user` line already requires.

**Tests.** `test_no_other_local_user_can_bind_an_inner_socket` and `test_second_haproxy_gets_no_request_of_the_first`.
