# PostgreSQL stayed down after a crash during a short cut

**How it showed.** A backend was killed while the network was cut for 1 to 2 s. The restart ended with "another instance is running", and there was none.

**Cause.** The cut had lost the dead agent's hang-up, so the servers took it for alive for 3 s. The new agent counted that as a refusal, which is final.

**Fix.** It counts as a fault that may pass, so a restart tries again every second. Each try checks the stamp first, so a true successor still ends the
tries. A first start fails at once, as before.

**Test.** `a_restart_waits_until_the_servers_take_the_last_holder_for_gone`, in `tests/postgres/outages.rs`.

**Cost.** If another program attaches the volume between a crash and its restart, PostgreSQL waits for it and logs each try.

Found by: a separate check of the clients.
