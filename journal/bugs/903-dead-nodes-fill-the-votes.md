# 903: Dead nodes filled the places for votes

- **Found by** an independent review of 0.4.0, case failover/dead_nodes_keep_a_failover_from_coming.py.
- **How it showed.** A failover took 871 s.
- **Cause.** The first eight connected nodes were asked to echo, however long they had been silent.
- **Fix.** Silent nodes are asked last. One whose echo is late gives its place to the next, and reports list live nodes first.
- **Test.** That case.
- **Cost, and what is left.** A report lists up to 16 nodes. A dead node's connection still lasts until TCP gives up.
