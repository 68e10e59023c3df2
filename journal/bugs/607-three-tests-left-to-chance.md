# 607: three tests failed now and then

Each failed once in a full run. Each had a set-up that depended on chance, and keeps all its assertions.

| test | cause | change |
|---|---|---|
| `a_lone_primary_that_is_cut_off_with_its_node_answers_nothing_once_it_is_declared_lost` | Its cut-off node lived on, and reached only the restarted server. That server then rightly took shards from a partner that no node reached, and kept them (rules 14 and 52), so the cluster never settled. | The node ends after its last assertion. |
| `a_benchmark_that_cleans_up` | It expects `bench` to meet the deletion of its volume. The disk stalled for seconds, so the node probably finished its 2 s first. That was not reproduced. | The run lasts 30 s. |
| `transfers_conserve_the_total_while_eviction_notices_are_lost_and_late` | No notice came late. Blocks that all workers read are lent and never evicted, and one of 12 runs had none after 700 transfers. | After the same load, one more reader scans beside the workers until a notice is late. That took 3 to 8 scans in 12 runs. |

Two tests of `tests/security/budgets.rs` also failed once, with "Too many open files" in the test's own process. The four that hold a crowd of connections now take turns.

Both `transfers` tests once gave up waiting for 50 transfers in 90 s, in a run whose suite took 885 s instead of 116, and whose server logged a stalled disk. To look for a livelock on the
control block, a relay delayed each request by 20, 100 and 300 ms. In 15 s one worker made 40, 11 and 3 transfers, and three workers 25, 10 and 3. So there was none: a transfer waits for
about 15 requests in turn, and the limit is missed once those take over about 120 ms each. The limit stays, and a failure now shows how many transfers began.

SQLite's tests that spill pages are slow on a loaded host for the same reason. With a load of about 230 on 32 cores, an update of 627 pages took 0.8 s and 1,265 writes with a large cache. With a cache of 8 pages it took 53 s and 2,489 writes,
as each page then waits for its journal record, for the journal's length and for its own write, in the order that recovery needs. `disks_that_fill_in_a_transaction_fail_no_reads` does that at three page sizes, one with 5,047 pages.

`a_survivor_with_an_old_disk_refuses_until_the_loss_is_accepted` once failed on a loaded host, as `accept-loss` had no answer from a partner that the test had only just started. That refusal is right.
The test now waits for the partner first, and keeps its assertions.

Found by: full runs of the tests.
