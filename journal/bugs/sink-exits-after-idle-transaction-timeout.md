# A timeout of an idle transaction ended the sink

A model that tested the connectors found it. After a pause of 2 s, PostgreSQL's error 25P03 ended the sink. It is one of [the server's settings](sink-exits-on-server-settings.md), and has that fix and test.
