# An interrupted file can be refused when it is resumed

Found by a model that tested the clients and connectors. No release had this bug, and it stayed open at first.
A file had equal payments with the references `01/02/2027` and `02/01/2027`. `submit` was killed between them, and the same command then refused the file. Two notations in one file have the same effect.

## Cause

The [rules against rewritten references](csv-rewritten-numbers.md) compare a new row with every recorded payment, also with one from the same file.

## Options

| Option | Verdict |
|---|---|
| Exempt a row whose counterpart is in the same file | A file that merges a paid row with its rewriting has the same rows and the same record, and would be paid twice. |
| Refuse such pairs in a new file too | The verdict would be stable, but ordinary files with daily dates or mixed references would need flags. |
| Record the digest of each checked file | Another file can pay a rewriting before the first resumes, so the exemption may apply only while every entry since that check is a row of the file. That looks sound, but fails beside a gateway, and adds an exemption to a guard against double payments to avoid a refusal. Not built. |

The refusal pays nothing and names `--allow-repeat`, with which the file completes.

## Test

`known_issue_interrupted_file_with_swapped_dates_resumes` is expected to fail.

**Later.** [One exact rule for files](../file-creation-time.md) replaced these rules and their tests.
