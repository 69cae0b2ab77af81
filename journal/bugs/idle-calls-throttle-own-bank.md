# Other banks' idle calls made a validator refuse its own bank

A model that tested large networks found it. With 150 clients, each was guaranteed 5 MiB, and two banks held the shared half with idle calls.

**Fix.** The own bank's clients together are guaranteed at least an eighth of the API's memory, 192 MiB by default. The shared half shrinks by as much.

**Test.** `own_bank_is_guaranteed_an_eighth_of_the_memory_among_many_clients`.
