# A block follower can take abandoned blocks

Found by a model that fixed recovery, by reading. **This bug is open.**

## How it shows

After a recovery that abandoned blocks, a client follows the log from below the fork. If its first node still serves the abandoned branch, it yields those blocks, and a ledger applies them.
No current block then links, so the follower stops there. An honest holder exits once it reaches its peers, so this mostly takes a hostile or isolated one.

## Cause

The Rust and Python followers take any certified block that links. Certificates of abandoned blocks stay valid.

## Options

An observer first asks its sources for their branch, as `bug-pruned-gap-hides-abandoned-blocks.md` describes, and passes it to `Follower::require_branch`. Every follower could do that.
It was not tried: it adds a call to each node at every start of a stream, and the Python client does not decode lane indexes yet. A ledger that follows only its own observer has that protection.

## Test

`test_known_issue_follower_takes_an_abandoned_block` in `python/tests/test_follow.py`.
