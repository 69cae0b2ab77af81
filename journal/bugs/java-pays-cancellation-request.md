# The Java example paid a quoted message

A model that tested earlier leads found it. A camt.056 quoted the pacs.008 that it cancelled, and the example paid that.

**Cause.** It took the message body at any depth.

**Fix.** The body must be the child of a `Document` that is inside no other. An envelope with a business header still works.

**Test.** `test_quoted_message_is_not_paid_but_one_in_an_envelope_is`.
