# Retired shares forge receipts at their own heights

**This is open.** A model that read [the design of fresh keys](../fresh-group-keys.md) found it. A height selects its key, so a quorum of retired shares can certify another header for any height below their handover.
One listed node with those shares makes a client with a current genesis file accept it. `known_issue_retired_key_forges_no_receipt_at_one_of_its_own_heights` shows that.

## The attempt

Every online read of the Rust client passes `check_header`. I made it require, for a height of a retired key, the same header from f + 1 listed nodes whose members have not left. That refused the forged receipt. It failed in three other ways.

| Following 500 empty blocks of a retired key, from mock nodes on loopback, one run each | Before | With the check |
|---|---|---|
| 4 nodes | 0.46 s, 1 call | 27 s, 1,074 calls |
| 31 nodes | 0.46 s, 1 call | 42 s, 6,036 calls |

- After the first refresh, a new ledger would read the history at under 20 blocks a second. At 150 members, each block costs 50 streams, whose first message has up to 32 KiB.
- `one_reachable_node_of_a_running_network_suffices` failed. A bank that reaches only its own validator, or a block that only one archive still has, would give no receipt at all. Accepting after a timeout would return the forgery exactly where the honest nodes have pruned.
- It does nothing for `morrow verify` or any other offline verifier, and a header's source is known only from the node list.

So I removed it, and did not port it to Python.

## The design that would close it

The current key must certify the history.

1. Validators keep a Merkle mountain range over all header digests, and each header commits to its root. That changes the header, so it needs a protocol version. Old logs get their root once, from f + 1 holders of the headers.
2. A trust row already pins its handover's header, and so would pin the root of all earlier heights.
3. A receipt below the last row gains a path to the root of the next row: about 25 digests for a year of one-second blocks. One holder can prove it, online or offline. Validators must keep 32 bytes for each pruned block.
4. A follower needs one path for each stretch that it buffers, because headers are chained.
5. A stored receipt has no path, so its holder fetches one after each change of keys, or keeps the proof that it had the receipt before.

That is a new header, receipt and API version, with both clients and the archive. Until then, the erasure of retired shares is the only defense.
