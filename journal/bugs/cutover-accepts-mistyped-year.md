# `keygen` accepted a cutover with a mistyped year

**Found by** a model that tested key replacement before release 0.5.0.

**Symptom.** `keygen --predecessor --cutover` accepted 2072 for 2027. A key has one successor and its cutover is final, so the old key could not be replaced for 45 years.

**Cause.** The cutover had only a lower bound.

**Fix.** `keygen` refuses a cutover more than 90 days after the local clock, before it changes any file. The limit is a judgement: it allows planning a quarter ahead, and excludes every later year typed by mistake.
A mistyped month within the limit is still accepted.

That fix missed the likelier error, the previous year. Such a cutover was raised to the current time, so other machines went on paying with the old key beside the new one.
A cutover more than ten minutes in the past is now refused too.

Making the cutover reversible was not tried: copies of both key files on other machines would disagree about which key pays.

**Test.** Morrow `cutover_in_the_past_or_over_90_days_ahead_is_refused_and_changes_no_file`.
