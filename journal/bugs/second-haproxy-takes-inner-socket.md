# A second HAProxy took over the first one's requests

A model that tested [a fix](haproxy-socket-leaks-token.md) found it. Both used one path for the inner socket, so another key paid a reference again. That entry has the correction and its test.
