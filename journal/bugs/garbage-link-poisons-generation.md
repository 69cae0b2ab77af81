# An edited report put an invalid key link into a generation

A model that tested the core found it. It is [the same link](garbage-link-poisons-handover.md), added to a report in the untrusted channel. The genesis file then held it for good, and Python never noticed that its generation had ended.

**Fix.** `propose` removes such links, and `approve` refuses a proposal with one. A genesis file that has one still loads, and Python now ignores the link.

**Test.** `added_key_link_enters_no_generation`.
