# Replacing an account's key

## The problem

Ids derive from the key, and the network removes duplicates for each sender. A new key therefore paid every repeated reference again, and was refused the old state file.

## Options (reasoned; only the last was built)

| Option | Verdict |
|---|---|
| Copy the old references into the new state file | A rebuild from the log loses them, and a payment that is known only from the log has no text. |
| Give the new key the old key's tag secret | Telling two spellings apart needs the old signing key, and every table would need a sender. |
| Consult the old state file, without a cutover | Both keys can find a reference unpaid at the same moment. |
| **Consult it, with a cutover in both key files** | Chosen. Restores, pruning, archives and generations work for a predecessor as for any key. |

It costs one more transaction for each request and predecessor, and the old secret must stay on disk.

## Details that the plan lacked

- A derived id is valid for its whole slot. With an arbitrary cutover, neither key could pay for up to 330 s. The cutover is therefore rounded up to the old key's next slot.
- A running gateway has already read its key file. So the cutover is also in the state file, which every transaction reads. It is chosen in such a transaction, after any slot whose ids may be signed.
- Two successors would not know of each other. The state file keeps the successor too, so a stale copy of the key file cannot get a second one.
- After the cutover, the old gateway must not answer 404, because the successor may have paid. It answers 503, and 504 to a payment.
- A user's own `--id` is in no state file. The start of its validity assigns it to exactly one of the keys, in Rust and in Python.
- Only a key in a rotation has format 2. Earlier releases refuse it, which they must, and still read every other key.

A test sends a new reference to both gateways every 40 ms across the cutover, and finds each once in the log. It fails if the old key ignores the cutover.

Another machine that never got the updated key file went on paying, and I thought that no client could prevent that. An [announcement in the log](bugs/old-release-pays-past-cutover.md) now does.

## Faults of the first version

Each was reproduced on real processes, and has a test in `payments::key_replacement`.

| Fault | Fix |
|---|---|
| An `--id` was assigned by its expiry. The old key paid one, a rotation followed with a cutover 3.5 minutes ahead, and the retry was sent to the new key, which paid it again. | Assign it by its start. A cutover is never in the past, or before the previous one. |
| Of two concurrent rotations, the refused one overwrote the old key file. In 6 of 6 runs all three keys were unusable. | A lock beside the key file |
| A relative path started at a symbolic link's directory. | It starts at the real file's. |
| `reconcile` with the new key listed no lost payment or unfinished file of the old one, and could not abandon such a file. | It opens the predecessors. A lost payment leaves the list once a successor has paid its reference. |

Two other rules for an `--id` were rejected. A cutover at least one lifetime ahead does not cover a machine that gets its key file in the last five minutes. If neither key signs an id that spans the cutover,
nothing is paid for 330 s. The chosen rule lets the old key's explicit ids be ordered after the cutover. That is harmless, because the successor never signs them.
