# A member's text split a block's line

A model that tested the clients found it. An `end_to_end_id` with U+2028 was printed unescaped, and Java's `Scanner` and Python's `splitlines` then saw two lines.

**Fix.** That field is written in ASCII, with escapes. It is the only free text in a block's line.

**Test.** `text_of_a_member_ends_no_line`.
