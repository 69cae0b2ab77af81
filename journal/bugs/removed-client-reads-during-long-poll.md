# A removed member's client read the next epoch

Found by a model that tested limits and access control, on 0.3.0.
With 4,000 idle streams and bursts of settings frames, the client received up to 9 blocks after its member's removal.

## Cause

Access was checked once for each poll of the connection. One poll lasted seconds, while another thread queued later blocks.

## Fix

Access is now checked when a call starts, and after each frame of a response has been produced. The check is the whole admission, so it also covers a reload and an expired certificate, in validators and observers.
A refused call ends with `UNAVAILABLE`, as a closed connection does. The cost is one search of the client list for each frame. The gateway already authorizes each request by itself.

## Tests

`revoked_client_gets_no_further_frame_while_its_connection_is_open` in `morrow-node`.
