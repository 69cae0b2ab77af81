# Rewritten dates and numbers were paid twice

## How it showed

A model that tested payments and the gateway found it. `01.2027` came back as `Jan 27`, `1.10` as `01. Okt`, and a long integer rounded up. Each was
paid again.

## Cause

A row was paid unless a pattern recognized it, and a reference was indexed under only the first of its patterns.

## Fix

A reference that may be a value now has a notation: its text without the numbers. Beside an equal payment that may be a value too, a notation that no
equal payment has is refused. That needs no list of locales. The patterns remain for one file and for notations in use, and all of their keys are
stored.

## Options

Comparing a row with only the latest equal payment was proposed. It refuses two interleaved series every time, and, with its rule for series, `998`
before `1005`. Applying the new rule within one file would refuse any file with mixed references, although a spreadsheet rewrites all rows at once.

No rule is exact. `01/05/2027` and `05/01/2027` are either one payment or two, with the same input. The second is refused if the first is an earlier payment with the same receiver, amount and
currency. Every choice of leading zeros is looked up, since a model that tested the first version paid `01/05/2027` and `5/1/2027`. A monthly series never has such a pair, and a daily one of equal payments has 66 a year. Two new rows of one file stay payable, and so do dates that start with the year.

## Cost

One `--allow-repeat` for each row of the first file in a new notation, and format 5.

Files of 200,000 rows alternated between release 0.3.0 and this code, on a shared machine and with different build settings. With references such as
`INV-17`, 0.3.0 took 4.5, 3.9 and 4.3 s, and this code 6.3, 4.8 and 4.8 s; both state files had 25 MiB. With integers it was 4.8, 5.5 and 4.9 s
against 8.0, 9.5 and 6.9 s, and 35 MiB. A `reconcile` that converted the file of integers took 1.9 to 2.4 s.

## Test

`rewriting_is_refused_in_both_directions_and_after_a_restore`. It fails with the fix switched off.
`ordinary_references_are_paid_in_one_file_or_in_several` guards the other side.
`known_issue_rewriting_that_looks_like_a_new_reference_is_refused` is expected to fail. Each of its pairs is also an ordinary series, so no rule can refuse only the rewriting.

**Later.** [One exact rule for files](../file-creation-time.md) replaced these rules and their tests.
