# 902: A leader whose host dropped large packets kept the lead

- **Found by** an independent review of 0.4.0, case failover/leaders_host_drops_large_packets_and_nothing_fails_over.py.
- **How it showed.** Two thirds of the shards served nobody.
- **Cause.** As 901, and Raft's heartbeats are small.
- **Fix.** The proof of 901 is a block, there and back. A leader whose small requests pass while no majority returns a block for a second falls silent, so the others elect another.
- **Test.** That case.
- **Cost, and what is left.** 40 KiB/s each way between the leader and each follower. The block is a message of version 6, so this holds only once the upgrade is finalized.
