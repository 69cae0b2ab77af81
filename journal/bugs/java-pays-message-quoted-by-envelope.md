# The Java example paid a message that its envelope only quoted

A model that tested the example's earlier fix noted it from the code, and a test confirmed it. The example refused a credit transfer inside another `Document`, but paid one beside a rejection, or under the header of another message type.

**Fix.** Outside the credit transfer, it refuses any `Document`, any element of another ISO 20022 message, and an `AppHdr` whose `MsgDefIdr` or `MsgName` names another type. It cannot judge a vendor's envelope without those.

A model that tested my first version found that it missed `MsgName` and messages without a `Document`, and refused a header inside the transfer's own supplementary data.

**Test.** `test_quoted_message_is_not_paid_but_one_in_an_envelope_is`.
