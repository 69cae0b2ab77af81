# Hostile records delayed every start

A model that played hostile members found it. The X.509 parser sorts each `SET OF` in quadratic time. One certificate with 3,600 attributes in descending order took 0.45 s, and 49 such records delayed a validator's start by over 20 s.

A linear pass now counts the attributes of each set before the parser runs, and refuses more than 16. A validator ignores such a certificate, like any other invalid one.

A limit on the size was rejected: at 8 KiB, by the same quadratic law, 49 records would still take about 5 s, and a lower limit excludes real certificates. Refusing the record would make summaries differ from those of peers with 0.5.0.

Test: `large_set_of_attributes_is_refused_before_it_is_sorted`.
