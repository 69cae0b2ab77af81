# The Java example paid a message that its envelope only quoted

A model that tested the example's earlier fix noted it from the code, and a test confirmed it. The example refused a credit transfer inside another `Document`, but paid one beside a rejection, or under the header of another message type.

**Fix.** It refuses a file with any other `Document` outside the credit transfer, or with an `AppHdr` whose `MsgDefIdr` names another type. A vendor's envelope with neither says nothing that the example could read.

**Test.** `test_quoted_message_is_not_paid_but_one_in_an_envelope_is`.
