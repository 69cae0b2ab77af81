# A withdrawn token kept reading blocks

A model that tested the clients and connectors found it in release 0.3.0. A hub that flooded its connection with SETTINGS frames
got up to 13 blocks that were made after its token was withdrawn.

## Cause

The withdrawal was checked between polls of the connection, and the client decided how long one poll lasted.

## Fix and options

The transport checks the connection's tokens at each read and write. A check in the block stream alone would have left out other
responses and late request bodies, and the limit on SETTINGS alone would only shorten the race.

## Cost

Two locks for each read and write.

## Test

`revocation_fails_the_next_read_and_write`.
