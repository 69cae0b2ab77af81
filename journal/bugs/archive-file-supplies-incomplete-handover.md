# A handover without its earlier links was taken from an archive

**Found by** a model that read the fixes of release 0.5.1.

**Symptom.** `archive upload`, `observe --import` and the restore of `recover prepare` accepted it. Peers refuse such a handover, and so does `recover propose`.

**Cause.** No certificate covers the list of links, and only the peer paths checked that it is complete.

**Fix.** `ArchiveReader` leaves such a handover out, and lists it as missing. Its blocks still verify.

**Test.** `handover_without_its_earlier_links_is_not_taken_from_a_file`.
