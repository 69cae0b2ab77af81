# An empty response crashed the Python client

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

A validator ended unary calls with status OK and no message. `submit`, `submit_all`, `get_receipt` and `generate_id` raised `TypeError`.

## Cause

grpcio returns `None` for such a call, and the client passed that to the protobuf parser.

## Fix

Every unary result goes through `get_response`, which raises `FormatError`, so the validator is suspended like any other that answers falsely. Catching `TypeError` would also hide the client's own mistakes.

Results and statuses are now also limited to 16 KiB. At 2 MiB, the 4,096 answers that can wait for the caller allowed 8 GiB.

## Cost

None.

## Test

`test_response_without_a_message_is_a_false_answer` and `test_oversized_response_is_refused` in `python/tests/test_submit.py`.
