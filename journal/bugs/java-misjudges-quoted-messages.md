# The Java example misjudged three forms of message

A model that tested a fix found it on real processes. It refused a header in a transfer's supplementary data, and paid two quoted forms. All three are fixed.

[The entry of that fix](java-pays-message-quoted-by-envelope.md) has the details and the tests.
