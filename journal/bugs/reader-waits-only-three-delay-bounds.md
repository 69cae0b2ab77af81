# A reader with an old genesis file waited only three delay bounds

A model that read this journal found it. Once more than a third of its list was ready, a reader gave the others only 0.3 to 1 s to show a later group key.
An old list can name many departed members. With two of four nodes on a retired key and the others 2 s away, both clients accepted a forged block.

The short wait now applies only once two thirds of the list are ready. Below that, every node gets 5 s. A network with at most f silent validators loses nothing.

| Option | Result |
|---|---|
| Wait 5 s for every node | Built. It also refused a forgery by three of four nodes. But one silent node then delays every command by 5 s, which at 150 members is the normal state, and `silent_node_does_not_delay_the_search_for_a_pruned_header` failed. |
| A strict mode | Not built. The default would stay as it was. |
| **Two thirds of the list** | Chosen. |

Cost: if over a third of a list is silent, as one of two nodes is, a new client's first answer takes 5 s.

The Rust check also dropped every answer after the short wait, so a node that was always slower than that was never heard. And both clients then trusted the keys that they had learned, so its true handover no longer stopped them.
They now go on reading the late answers for 5 s, and trust a learned key only afterwards. A slow node therefore ends the deception within 5 s of the first read, which `slow_node_retires_the_key_that_a_quorum_of_the_list_has_shown` and `slow_node_reveals_the_rival_handover_that_a_quorum_of_the_list_has_shown` test.

**This is open in part.** If two thirds of a reader's list are hostile and hold a quorum of retired shares, the first answers are right only if the rest reply within the short wait. That reader gets exactly the messages of an unchanged network with f silent validators, so only a wait for every such network could tell them apart. A current genesis file excludes it.

Tests: `reader_awaits_slow_nodes_while_half_of_its_list_shows_a_retired_key`, and in Python `test_slow_nodes_are_awaited_while_half_of_the_list_shows_a_retired_key`.
`known_issue_reader_awaits_a_slow_node_while_a_quorum_of_its_list_shows_a_retired_key` shows what remains.
