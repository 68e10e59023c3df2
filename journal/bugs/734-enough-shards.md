# 734: enough shards to grow 16 times

**Problem.** A cluster had 8 shards for each server that it started with. Grown from 3 servers to 36, 13 led nothing.

**Choice** (6fbd3e81). `init` writes `shards`: 80 for each server, from 256 to 4,096, and never under 8 for each. With 16 times the servers each leads five, so the busiest is within 20% of the mean.
A file without the key means what it did. So old clusters, `up` and the tests keep 8, and the suite does no more work.

Further shards must not bring further links, as a link costs 30 packets a second and a [quiescent shard](../flat-cost.md) almost nothing.

| option | verdict |
|---|---|
| Pair the servers afresh for each shard | Not built. Each of 36 servers would have 35 partners instead of 8. |
| **Repeat the 8 pairings** | Chosen. |
| Deal the shards round the lanes one by one, as before | A partner's 20 shards could then use all 16 pairs of lanes. |
| **Deal them in runs that both partners cut alike** | Chosen. A test finds as many links with 256 shards as with 24, and with 2,880 as with 288. |
| Split shards online | Not built. It is some 3,000 lines in the riskiest code. |

**Cost.** Each shard keeps its own [receipts](735-short-lived-nodes.md), so their bound for a server rises with its shards.

## A server for each disk

`init --disks` and `add-server --disks` (0f6ee335) only repeat a host. The units, the ports and the share of the cores already went by server.
What was missing was a refusal: one host could be put in two domains, and then mirror itself. One process with several stores was not built, as a hung disk would have stopped the others' lanes.
