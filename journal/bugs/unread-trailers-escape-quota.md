# Unread error trailers took memory outside every quota

Found by a model that tested limits and access control, on 0.3.0.
Reflection requests for unknown symbols of 1 MiB raised memory to 2.5 GiB in 45 s.

## Cause

The error quoted the symbol. Trailers have no flow control, and had no reservation.

## Fix

The message of every status is cut to 512 bytes, in trailers and in responses that are only headers. A connection then queues at most 2 MiB of messages.
Charging trailers to the quota was rejected, because the table of header compression can hold a value after it is written.

## Tests

`long_error_message_is_cut_between_characters` in `morrow-node`.
