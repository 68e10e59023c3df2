# 607: two tests failed now and then

Each failed once in a full run, while the disk stalled for seconds. Both had a race in their set-up, and keep all their assertions.

| test | cause | change |
|---|---|---|
| `a_lone_primary_that_is_cut_off_with_its_node_answers_nothing_once_it_is_declared_lost` | Its cut-off node lived on, and reached only the restarted server. That server then rightly kept shards from a partner that no node reached (rule 30), so the cluster never settled. | The node ends after its last assertion. |
| `a_benchmark_that_cleans_up` | It expects `bench` to meet the deletion of its volume. By the log's times, the node could finish its 2 s first. | The run lasts 30 s. |
