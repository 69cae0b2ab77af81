# Another bank's record made a gateway load its staged token

A model that followed the manual found it. A new member record or a departure ran the whole reload of SIGHUP. So another bank decided when a staged token, certificate or list of receivers took effect, and the hub got 401. An invalid staged file also kept the old members.

A change of members now rebuilds only the connectors, from the node list and the credentials that were loaded last. It reads no file, in the gateway or in the observer.

Test: `gateway_that_lists_one_validator_finds_a_joiner_and_a_moved_member` now damages the token file and the node list first.
