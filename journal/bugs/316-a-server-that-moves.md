# 316: a server that moved to another address never rejoined

**How it showed.** After the runbook's recipe, 16 of 24 shards kept one copy. Only restarting the partners would have cured it, which `ok-to-stop` rightly refused.

**Cause.** A running process kept the addresses of the file that it had read at its start, whatever the map said later.

**Fix.** The file's address still wins at the start, since a host may reach a server by a way of its own. When a running server or node sees the map change
the address that it uses, it takes the new one.

**What failed.** At first it followed every change. A process with a way of its own then left that for the map's, which the tests of `tests/promises/cut_off.rs` caught.

**Test.** `running_partners_and_nodes_follow_a_server_to_its_new_address`.

**Cost.** None. A process whose own file had another address than the map still needs a restart.

**The gateway's trims** did not follow the move at first. Trimming 16 GiB of a nearly empty volume took 1.3 s before it, and 20 s or more after. No answer was wrong.
Each connection's `Lister` had a clone of the file that had seen no earlier map, so it kept the old address, and the trim visited every block. The file now learns
the map once, as the gateway starts. Each later map is compared with that one, so any number of moves are followed.
`long_trims_skip_empty_blocks_after_each_move_of_a_server` counts the servers' reads, and retries, as a slow listing is given up too. So it also listens at the old address,
which no trim may dial. Without the fix, the very first does.

Found by: a separate check of the operator's tools. The slow trims were found by a separate check of the fix.
