# A removed member that restarted kept its share

Found by a model that tested the fixes of erasure. A fix caused it, and no release had it.
A validator that restarted between its removal and the erasure dialed no peer again, so it got no notices.

[`bugs/unconfirmed-peers-send-notices.md`](unconfirmed-peers-send-notices.md) has the cause, the fix and the test.
