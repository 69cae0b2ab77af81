# A restored state file of release 0.3.0 got another file's write-ahead log

A model that tested [a fix](downgrade-loses-write-ahead-log.md) found it. That release writes no stamp, so the fix could not tell whose log it applied. It was undone, because a renamed log is safer than a damaged file, and its test is an expected failure again.
