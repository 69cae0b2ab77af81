# A report's key link made a generation's handover invalid

A model that tested the operator's tools found it. It is [the added key link](peer-link-corrupts-handovers.md), delivered in a report for a recovery, and has the same fix and test.
