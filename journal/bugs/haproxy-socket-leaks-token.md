# A local process could take HAProxy's inner socket, and the hub's token

A model that tested the proxies suspected it, and HAProxy 2.6 confirmed it. Only the unreleased configuration had that socket.

**Symptom.** A process that binds the abstract socket first keeps HAProxy from starting. During a soft stop, HAProxy releases the socket while it still serves the hub's connections. A process that bound it then received the next request, with its bearer token.

**Cause.** An abstract socket has no owner and no permissions.

**Fix.** The socket is `/run/morrow-haproxy.sock`, with mode 600, in a directory that only root can write. A loopback port would have the same fault.

**Cost.** HAProxy must start as root, as its `user` line already requires. Two instances on one machine need different paths.

**Test.** `test_no_other_local_user_can_bind_an_inner_socket`.
