# An abandoned joiner displaced the next one

A model that tested the operator's tools and procedures found it in release 0.3.0.
Two submitted changes gave id 4 to different banks. With both running, the second took 36 s or more to activate, and every member reported a twin.

## Cause

There is one connection per member id, so each joiner replaced the other. The twin check compared processes without comparing their keys.

## Fix

Rival joiners have an order: a change whose activation time has passed precedes one whose time has not, and then the later time wins. A joiner is refused while a preferred rival is connected.
The twin check starts again when the key differs.

Admitting only the preferred joiner would lock the other out even after the first has stopped. The order of arrival would differ between validators.

## Cost and limits

If the abandoned change is the later one and its joiner keeps running, the members must propose again or cancel it.

## Tests

`joiner_does_not_displace_a_preferred_rival` and `processes_with_different_keys_are_no_twins`.
