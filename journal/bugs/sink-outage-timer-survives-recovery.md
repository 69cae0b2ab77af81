# The sink counted a halt of the network as an outage of its database

A model that tested the clients found it. After an outage of the database, only a written block reset the timer. So a second short outage during a long halt ended the sink without a retry.

**Fix.** The time that the sink waits for a block does not count. A write that always fails still ends it.

**Test.** `test_wait_for_a_block_is_no_outage_of_the_database`.

That test failed once on a busy machine. Its first outage was a crash of the server, whose restart counts toward the sink's timeout of 20 s. A restart that is delayed by 25 s repeats the failure.
The first outage is now a removed link to the server's socket, so no restart counts. The second is still a crash. The test passes with those delays, and still fails with release 0.5.0.
