# Long memos left every follower behind

A model that tested the clients found it. One bank filled the data budget with memos of 4,096 bytes, and every follower fell behind by 0.3 s each second.

**Cause.** A validator's streams got 3/4 of the budget, which is what short transfers can fill. Long ones fill nearly all of it.

**Fix.** The streams get 9/8 of the budget's use if that is more. Charging long transfers more in the lanes would change what validators of two releases admit.

**Cost.** At the full budget, lanes and streams together can ask for 2.1 times the budget, which assumes half of the link.

**Test.** `streams_are_faster_than_the_log_at_any_use_of_the_budget`.
