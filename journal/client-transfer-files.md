# Rerunning a file of transfers

## The problem

`submit --file` can be killed at any point, and an operator will run it again, perhaps a day later and after
saving the file from a spreadsheet. The network removes duplicates by id, so the rerun must find the same ids.

| Option | Verdict |
|---|---|
| Derive each id from the row | An id must hold a time within five minutes of its block, and a row has none |
| Require an id column | The ids expire five minutes after the file is written |
| A state file keyed by row number, or by the file's digest | One inserted row or a changed line end makes every row look new, or blocks the rerun |
| A state file keyed by the row's contents | Two equal payments are legitimate, and a corrected amount pays again |
| **A state file keyed by a required `reference` column** | Survives edits, and a changed row can be refused |

An id is synced before its transfer is sent, 4,096 rows to a sync. Only the id and a digest are stored, because
Ed25519 signing is deterministic. An id is replaced only after f + 1 validators have said that it expired. Ids are made
as capacity frees up, not at the start, so that those of a large file do not expire in the queue.

300,000 rows take 7.2 s on a loaded machine, and 1.4 s to rerun. A test kills the command four times in 20,000 rows
and finds each amount in the log once. Another cuts the state file at every byte.

## Hazards found by going through what editors do

- A spreadsheet turns the reference `007` into `7`, which would pay it again. A file that has both lost and
  gained references is therefore refused.
- The CSV reader takes an unclosed quote as a memo that runs to the end of the file, so the later rows would
  silently not be paid. Line breaks in values are refused.
- An editor may strip the state file's last line end. The first idea, to trim any line without one as a torn
  write, would have forgotten an id that was sent. A complete entry is kept.
- Of 61 rewritten copies of a sample file (encodings, separators, number formats), none was misread. Semicolons and
  tabs were refused and are now read. `1.25E+05`, `125.000` and unknown columns stay refused: an ignored `sender`
  column would pay from the wrong account.

A copy of the file under another name, without its state file, is a new set of payments. Nothing here can detect that.
