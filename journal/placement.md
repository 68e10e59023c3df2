# Placement: pair servers, instead of hashing shards to them

## The problem

Each shard needs two servers in different failure domains. The busiest server sets the cluster's peak
rate, so load must be even. A server keeps a link, heartbeats and a lease with each partner, so partners
must be few at any cluster size. Yet a failed server's load must spread over several of them.

## Options

**Hash each shard to two servers** (rendezvous or a ring). It needs no table, and evenness comes only
from having many shards. Drawing the two servers uniformly at random, which is what a good hash does:

| servers | shards a server | busiest server's share, against the mean | partners, mean |
|---|---|---|---|
| 36 | 8 | 1.62 | 13.1 |
| 36 | 128 | 1.17 | 35.0 |
| 750 | 8 | 2.12 | 15.8 |
| 750 | 128 | 1.26 | 216.7 |

Evenness and few partners pull against each other, and no setting gives both. This was one draw of a
throwaway model, not an implementation.

**Fixed pairs** are even, but a failure doubles the survivor's load. Not built.

**Pair servers greedily, and keep the result in the map.** Each pairing makes two shards, one led by
either side, so leading and mirroring use the same 8 links. This is `map_rules/placement.rs`.

| servers | domains | shards led and mirrored, by every server | partners, of every server | time | map on the wire |
|---|---|---|---|---|---|
| 36 | 36 | 8 + 8 | 8 | 0.1 ms | 3 kB |
| 36 | 3 | 8 + 8 | 8 | 0.1 ms | 3 kB |
| 750 | 750 | 8 + 8 | 8 | 28 ms | 76 kB |
| 750 | 30 | 8 + 8 | 8 | 20 ms | 76 kB |

The sizes are those of a new map, before shards have members. A failure adds an eighth to each of eight
partners. The search is quadratic, which does not matter for something that runs once.

## Details that matter

- The domain that still needs the most pairings chooses first. Otherwise it can be left with only itself
  to pair with.
- Ties are broken by a hash, so that neighbouring ids do not form closed groups of nine.
- If one domain has over half of the servers, evenness and separation cannot both hold. Separation wins:
  with domains of 4 and 2, the two lead 16 shards each.
- Domain names are trimmed and compared without case, since `Rack1` beside `rack1` would put both copies
  in one rack.
- Only the first leader's result enters the log, so coordinators never depend on computing the same map,
  and a later release can change the algorithm.

## What it costs

The number of shards is fixed when the cluster forms. Growing a cluster means
[moving shards](moving-shards.md), each a sixteenth of a server's data.
