# A state machine with changed logic rewrites replies (refuted)

A tester model noted that a restart replays the log after the checkpoint. If the program's logic has changed under the
same name, those writes get other effects and replies than the clients saw.

**No promise covers it.** Every guarantee assumes a deterministic state machine, in which a log has one result, and
`get_name` is the declared version of that function: data with another name is refused. The manual permitted only adding
commands and statuses, and now says outright that a logged command must keep its meaning.

**Not built.** Detection needs a durable hash of each reply before it is sent. A replica flushes a batch before it
executes it, so that would add a second flush to every commit. A restore or rebuild does compare each recorded reply.
