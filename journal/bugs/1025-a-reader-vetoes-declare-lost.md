# 1025: a read-only node kept a dead server from being declared lost

**Found by** a test of the limits on credentials, with `reader_vetoes_declare_lost.py`.

**How it showed.** The node claimed to have just heard the dead server. `declare-lost` refused, and 170 of 256 shards stayed down.

**Cause.** The command takes every connected node's word.

**Fix.** A server passes a reader's answer on as "never". A server that no coordinator or partner hears has no lease, so nothing safe rested on that word.

**Test.** The script, in CI. **Cost:** none.

**Left.** A node that may write can still do it, until it is revoked. The refusal names its id.
