# An appended certificate was silently ignored

Found by a model that tested the clients and connectors, also in 0.3.0.
After `cat new.pem >> client.pem`, the check and the reload succeeded, but the new certificate was refused. The old file lacked its last line end, or the new one began with a byte order mark or a space.

## Cause

PEM parsers skip a section whose boundary does not start a line.

## Fix

Servers and both clients move such a boundary to the start of a line before they parse a file. One that follows other text stays, because an operator may have commented it out to refuse a client.
The first version also moved one after a comment that ends in five dashes, as a model that read it noticed.

## Cost

A certificate that was skipped for one of those three reasons is now admitted.

## Tests

`appended_certificate_is_admitted_unless_it_is_commented_out`, `pem_boundary_after_a_comment_stays_disabled`, and `test_ceremony_network_over_mutual_tls` in Python.
