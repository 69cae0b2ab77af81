# A series of decimal references was refused

Found by a model that tested the fixes of CSV references. A fix caused it, and no release had it.
`4711.01` and `4711.10` counted as one reference, because the comparison dropped the zero of a fraction.

[`bugs/csv-number-read-as-year.md`](csv-number-read-as-year.md) has the fix and the test.
