# 923: `audit` failed while shards moved

**Found by** a review of a2ec272c, with `audit_fails_during_a_drain.py`.

**How it showed.** Some audits exited 1 with "shard N is not stored here", and called the server not reached.

**Cause.** That answer was taken for the server's silence.

**Fix.** That shard alone is left uncompared, as the manual says of shards that move. Any other refusal still fails the audit.

**Test.** The script, in CI. It is a race: 0 of 64 audits failed. **Cost:** none.

## A server that joins

In a full run of the tests, 2 of the script's 105 audits failed with "it is not in this cluster file". The server had been added back after the command read the map. Such an audit now begins again, unless it has found damage.
