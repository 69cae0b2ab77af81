# Node lists that follow the member records

## Problem

A client must list a quorum of validators with their authorities, so each move or renewal meant an edit at 150 banks.

## Options

| Option | Why not |
|---|---|
| Rewrite `nodes.json` | Configuration is often read-only, and earlier releases may share the file. |
| Follow records without a setting | A list of only the bank's own observers would start to dial other banks. The client also has to be told which certificate its record lists. |
| Replace every entry | A bank reaches its own validator at an inner address. |
| Build a new client after each new record | A hostile admin could publish every few seconds, and each time restart the requests of every gateway and erase what it knows about hostile validators. |

## Decision

A connector reads its member's latest record whenever it opens a connection. Only a departure or a member's first address needs a new client, and each happens once for a member.
An unusable record fails only that connector's calls. Nothing here was timed.

## Not done

- The Python client reads no records, because its connections are fixed at its creation. It takes an exported list.
- Records are not cached on disk, so a hostile first source can serve an outdated record until the next poll.
- An open connection is not closed when its member withdraws an authority.
