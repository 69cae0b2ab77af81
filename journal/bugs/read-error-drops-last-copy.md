# A transient read error dropped a block for good

A model that tested the operator's tools found it. After `EIO` during one lookup, an observer no longer served an intact block that every validator
had pruned.

**Cause.** The block was marked as damaged, and only other nodes were asked for it again.

**Fix.** The periodic file check reads the top of each gap through its old index entry. It takes back every block that is intact and links to its
successor, also after a restart.

**Options.** Leaving an unreadable block unmarked would keep a validator whole with a bad sector.

**Cost.** A bad sector is read again at each check until its block is replaced. Intact blocks directly below a damaged one return only after its
repair, or once the manifest is deleted.

**Test.** `read_errors::block_returns_once_it_is_readable_again`.
