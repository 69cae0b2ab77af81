# `archive upload` as root locked a validator out of its archive

A model that tested the operator's tools found it. The command created directories in a `file` archive that the validator's user could not write, so its uploads and retention stopped.

**Fix.** The command makes the check of the key ceremonies, for the archive's directory and for the directory of a new key. It refuses one that another user than root owns, and names `sudo -u`.

**Options.** Changing the owner of each new file would need a hook in the store's library.

**Cost.** A user who may write a directory only through its group is refused too. A directory that root owns does not say who the node's user is, so it passes.

**Test.** `upload_refuses_the_directory_of_another_user`, which needs root.
