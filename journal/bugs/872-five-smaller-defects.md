# 872: Five smaller defects of PostgreSQL

An independent review of 0.4.0 found these by reading.

| | how it showed, and its cause | fix | test |
|---|---|---|---|
| a | A restart kept an overwritten segment from before a `move`, as only its length was compared. | That of [543](543-overwritten-wal.md). | `overwritten_wal_is_not_streamed_even_if_it_is_from_before_the_move` |
| b | A file that could not grow left its fork longer than itself, so the next growth restarted the instance. | The fork is cut back. | `a_file_that_cannot_grow_fails_only_its_statement` |
| c | A new file that cannot be read back gets a wrong checksum, so the instance restarts. | None. The restart is what makes a file again that the local disk has failed. | |
| d | A full or closed log aborted the agent. | Its own messages ignored that already. Now its libraries' do too. | None |
| e | The first agent's last words missed the logging collector, which starts after it. | It leaves them in shared memory, and the postmaster logs them. | `the_logging_collector_is_told_why_the_agent_ended` |
