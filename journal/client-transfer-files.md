# Rerunning a file of transfers

The ids, the state file and the guard of this entry were later replaced: see [Paying a reference once](payment-references.md).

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

- A spreadsheet turns the reference `007` into `7`, which would pay it again. A new reference with the
  contents of an earlier one that the file lacks is therefore refused.
- The CSV reader takes an unclosed quote as a memo that runs to the end of the file, so the later rows would
  silently not be paid. Line breaks in values are refused.
- An editor may strip the state file's last line end. The first idea, to trim any line without one as a torn
  write, would have forgotten an id that was sent. A complete entry is kept.
- Of 61 rewritten copies of a sample file (encodings, separators, number formats), none was misread. Semicolons and
  tabs were refused and are now read. `1.25E+05`, `125.000` and unknown columns stay refused: an ignored `sender`
  column would pay from the wrong account.

## Where the state lives

The first version kept it in `FILE.state`, beside the CSV file. A copy under another name paid every row again, and
the manual only warned of that. This file said that nothing could detect it, which was wrong: the key is the same.

| Option | Verdict |
|---|---|
| Refuse a CSV file without a state file, unless a flag says that it is new | Every file is new once, so the flag would be in every script |
| A state file under the home directory | Another user or container starts with an empty one, silently |
| Ask the network | It finds a transfer by id only, and a search by reference would read the whole log |
| An embedded database per key | Lookups would not grow with history. Not built: random keys rewrite a page for each row, and the lines already survive a cut at any byte |
| **One file per key, created by `keygen`** | Its absence is then an error, not a first run |

Key and state could still be copied to a standby machine before a payment. So each header records the file's inode and
creation time, and a copy is refused until `--adopt-state`. The flag is itself refused when it is not needed, which keeps
it out of scripts. A rollback in place keeps both values and is not detected.

The costs: references are unique for a key, not for a file; one `submit --file` runs at a time for a key; each run reads
the whole history, though it keeps only what matches its rows. The old check for changed references, "some were lost
and some gained", would now refuse every second file. Comparing contents replaces it, and also stops a real recurring
payment with an unchanged memo until `--allow-repeats` is passed. The first sample file written for the new code hit that.

A single `submit` had the same flaw: repeated after a timeout without `--id`, it paid twice. Its id now stays in a small
file named after the contents until a result has been printed. It is not in the state file, so that different payments
can run at once and none reads the history.
