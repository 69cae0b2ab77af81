# A loopback store became the proxy of other requests

A model noted the lead while it read [a fix](proxy-gets-loopback-uploads.md), and another confirmed it with two listeners on loopback. No release had it.

**Cause.** That fix sets the endpoint as its own proxy, and excluded only its host. The library gives the same options to its requests for a role's credentials, so those would have gone to the store, with any token that they carry.

**Fix.** The proxy excludes every host.

**Cost.** With a loopback endpoint, credential requests ignore the proxy of the environment too.

**Test.** `loopback_endpoint_is_no_proxy_for_another_host` has static credentials, and reaches the other host by a redirect. That credential requests share those options was only read in the library's source.
