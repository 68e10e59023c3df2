# 185: `declare-lost` took a server of another release for stopped

**How it showed.** One server still ran 317d1f6 beside upgraded processes, and `declare-lost --accept-data-loss` gave its shards away. Such a server needs no lease to lead alone,
so it could go on answering nodes of its own release.

**Cause.** Every `mismatch` counted as out of reach, and no upgraded process can hear that server.

**Fix.** A process that shows the server's credential and then refuses the tool is running. Another program, cluster or epoch at its address, or a revoked key, still is no obstacle.

**Test.** `a_server_of_another_release_is_not_taken_for_stopped`.

**Cost.** One more dial, where the state is `mismatch`.

Found by: a separate check of the operator's tools.
