# An exception in `submit_all` blocked the Python client

Found by a model that tested the fixes of the clients on real processes.
If the iterable raised while the send window was full, the cancelled calls never left that window, and the client sent nothing more.

[`bugs/client-link-overload.md`](client-link-overload.md) describes the mechanism and what was changed.

## Test

`test_exception_of_the_iterable_frees_the_window`.
