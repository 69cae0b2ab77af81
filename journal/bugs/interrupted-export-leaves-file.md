# An interrupted export left a hidden file

**Found by** a model that read the code of release 0.4.0.

**Symptom.** Each killed `archive export` left a file `.tmpXXXXXX`, as large as its output so far.

**Fix.** The file is `OUTPUT.partial-XXXXXX`, and the next export to that output deletes it.

**Rejected.** `O_TMPFILE` does not work on NFS. With one fixed name, one of two concurrent exports could publish the other's incomplete file.

**Test.** Morrow `export_deletes_the_file_of_its_interrupted_run`.
