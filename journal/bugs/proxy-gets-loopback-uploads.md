# `HTTP_PROXY` received the requests for a loopback store

**Found by** a model that tested the archive of release 0.5.0 with a proxy on loopback.

**Symptom.** Plain HTTP is allowed for a loopback endpoint because it stays on the machine, but the client sent it to the environment's proxy.

**Fix.** The library has no switch for that proxy, and ignores it once another is set. So a loopback endpoint is set as its own proxy, from which [every host](loopback-store-becomes-proxy.md) is excluded.

**Test.** Node `loopback_endpoint_bypasses_the_proxy_of_the_environment`.
