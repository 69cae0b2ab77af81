# `reconfigure receive` ignored its own node list

A model that tested changes of members found it. To confirm that a joiner has never voted, `receive` asked only the nodes that `card` had saved. With fewer than a quorum there, it failed whatever its own flags were.

**Fix.** If the saved list cannot answer, it asks its own. The answer still needs a quorum.

**Test.** `receive_uses_its_own_node_list`.
