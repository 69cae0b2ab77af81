# A sealing command's diagnostics broke the JSON log

A model that tested the operator's tools found it. With `--log-format json`, a line that `unseal_command` printed appeared in the log as plain text.

**Cause.** The command inherited standard error.

**Fix.** A thread logs each line as a field of a warning, without runs of 32 or more hexadecimal digits, which could be keys. A terminal is still inherited, for prompts.

**Regression.** That fix hid the reason of a failure under `--log-level error`, as a model that tested it found. The error now ends with the last
redacted line that is not blank.

**Options.** Discarding the lines hides why a command fails. Closing the pipe at the command's exit would send `SIGPIPE` to an agent that it has started.

**Cost.** A call takes 250 ms longer if it leaves a process behind that keeps the pipe open. A key in another encoding is not recognized.
A background process that the command starts must redirect its standard error: once Morrow has exited, a write to the pipe raises `SIGPIPE`.

**Tests.** `key_files::diagnostics_of_a_sealing_command_are_log_events_without_keys` and `key_files::error_of_a_sealing_command_has_its_last_line_without_keys`.
