# 1643: no round mended a block that the replica had lost

**Found by** an earlier tester, and then only written into the manual. No release has replicas.

**How it showed.** Both of the replica's copies of a block were damaged. Rounds went on succeeding without it, though the source had it, and a promotion exited 0.

**Cause.** A round sent what either side had changed, and damage changes no version.

**Fix.** A round adds the blocks that the replica's cluster lists as lost. A rollback or a promotion lists those that are left, and exits 1.

**Cost.** Each round, rollback and promotion asks every server for its status once.

**Test.** `promotions::a_round_mends_what_the_replica_has_lost_…`.
