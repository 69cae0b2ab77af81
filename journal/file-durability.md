# Files outside the data directory

## Problem

The data directory is tested against a disk that loses power at every operation. Every other file was written
by its own few lines, and nothing tested them. I read each write against the rules of Linux: `fsync` of a file
does not cover its directory entry; a new directory is an entry of its parent; a network file system may report
a failed write only at `fsync` or `close`, and Rust ignores errors of `close`; and after a failed `fsync` the
pages are clean, so a later one succeeds without writing them.

## Findings

| File | Mismatch | Consequence of a power cut or a full disk |
|---|---|---|
| Keys, genesis, configuration | New directories were not synced in their parents | A key whose public half was already printed disappears |
| The same | Written in place | A partial file blocks the retry, and a partial genesis marks a network as complete |
| Receipts | Never synced | An empty receipt after `acknowledged` |
| A ceremony member's directory | Not synced in its parent. A rerun trusted bundles whose entries a killed run had not synced. | The secret is lost, or the member contradicts a published message |
| The ceremony channel | Never synced | The public transcript is lost |
| The payment state file and pending ids | A rerun trusted pages of a failed sync | A row is paid twice |

The data directory had no mismatch. It preallocates by writing zeros, not with `fallocate`, and relies on
`fdatasync` only for contents and length. Histories, traces, reports, logs and process id files are not synced,
because they can be made again. The example ledger uses SQLite with `synchronous = FULL`.

## Decision

One function, `create_file_atomically`, replaces three variants, and one `create_directory` syncs parents. The
state file writes its bytes again before its first sync, as the data log does with its tail. That costs one
write of the file per run. It has since become [an SQLite file](payment-references.md), which rolls a failed commit back.

The tests preload a library that logs the inode of each sync, and then require every file and directory that
a command created to be in that log. This found the unsynced channel directory, which I had read and judged
harmless because messages are published again. They check that the calls are made, and do not cut power.
