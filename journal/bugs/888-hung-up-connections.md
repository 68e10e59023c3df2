# 888: NBD connections that had hung up kept their places

**Found by** a review of a2ec272c, with `nbd_closed_connections_keep_their_places.py`.

**How it showed.** 64 clients asked for a block of a shard that was down, and hung up. The gateway then refused everybody.

**Cause.** A connection ended only once its requests had, and stopped watching its socket meanwhile.

**Fix.** It always watches for a hang-up, and ends at one. Its writes were already tied to the socket, so they still cannot land late.

**Test.** The script, in CI. **Cost:** none.
