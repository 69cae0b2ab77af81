# A validator was ready on settings that it had not loaded

A model that tested removals found it. The check for unnamed clients read `config.toml` again, while the API enforced the last loaded settings. An edit without SIGHUP made the validator ready, and the handover then cut off its own bank's client.

The readiness now needs both: the loaded settings, which apply at the handover, and the file, which applies after a restart.

Test: `edited_client_list_counts_for_a_removal_only_after_its_reload`.
