# A report's key link hid a generation from Python

A model that tested the operator's tools found it, with a running ledger that kept withdrawn payments. It is [the invalid link in a generation](garbage-link-poisons-generation.md), and has the same fix and test.
