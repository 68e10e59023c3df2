# 0.6.0 on separate machines

[0.4.0 collapsed](machines-of-0.4.0.md#1000-machines) on 1,000 machines, and [gatherers](gatherers.md) were built against that. On one machine they cut a coordinator's packets to a tenth, but only 150 busy servers fit there.
Two questions are left that 32 cores cannot answer.

1. Do 750 servers on a real network carry 250,000 reads and 25,000 writes a second, or 80% of what the bare messages do there?
   No call may take over 1 s when calm, or over 5 s when a domain and the leader freeze. A coordinator should handle under 14,000 packets a second.
   0.5.0 must collapse on the same machines first, or the run shows nothing. It is then upgraded under load.
2. Do Larkspur's 12 nodes and 36 servers carry 80% of their own flat-out rate through a kill, a freeze and a power cut, with no call over 2 s and nothing lost?
   And what does a write take when each server has a disk of its own?

The first needs 131 machines: 75 with ten servers each, 50 for nodes, five coordinators and one that conducts. That gives the coordinators and each node the links of 1,000 machines.
The second needs 54.
