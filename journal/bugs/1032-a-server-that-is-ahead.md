# 1032: `declare-lost` gave up a server that had seen a later map, and named no risk

**Found by** a test of the operator's tools at 54975c0d, case loss/declare_lost_gives_up_a_server_that_is_ahead.py.

**How it showed.** The coordinators were started on a backup. A server refused their map, and `status` advised `declare-lost`. That said that no write was at risk, and old blocks were then served.

**Cause.** The tool judged the risk by the map alone, though the coordinators' log showed that map to be outdated.

**Fix.** The tool asks the leader which servers have seen a later map. If it would give one up, it calls every shard at risk, and needs `--accept-data-loss`. `accept-loss` names that risk too.
Such a refusal changes an order's basis, so one that comes after the tool's look makes it look again.

**Test.** That case.

**Cost.** A call in version 6.
