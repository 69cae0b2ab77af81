# A rebuilt predecessor answered a reused reference with its earlier receipt

Found by a model that tested replaced keys with reference windows on real processes. The new request got 200, and was never paid.

**Cause.** Only a gateway gives a state file its window, and a retired key has none. Without a window, any creation time is a repeat. The key's own rebuilt file did the same until its gateway started.

**Fix.** A gateway stores its window in each predecessor's file. It applies from the cutover on, because the old key's own gateway may have none and share that file.
A file that no gateway has used does not know whether its key has a window, so a request that was created over five minutes after the payment conflicts there too.

**Option (reasoned).** Passing the window in each query would give the conflict, but the file would never forget, so the reference could never be reused.

**Cost.** Without a gateway, `submit --reference` with a much later `--created` gets a conflict that names the payment, instead of success.

**Test.** `predecessor_without_a_window_takes_that_of_its_successor_at_the_cutover` and `rebuilt_file_answers_a_later_request_only_once_a_gateway_has_set_no_window`.
