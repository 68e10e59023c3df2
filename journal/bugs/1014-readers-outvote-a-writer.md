# 1014: read-only nodes outvoted a working node

**Found by** a test of the leads on credentials, with `readers_outvote_a_working_node.py`.

**How it showed.** A firewall cut one server from its partners and the working node. Seven node ids of one read-only credential echoed that server at once, and the others late. Both sound servers were put out, and 170 of 256 shards served nobody.

**Cause.** Votes are counted by node id, of which a credential can make any number.

**Fix.** A lane asks no read-only node while it hears any other. A vote needs both ends of a dispute, so it is enough that the sound end does not ask.

**What lost.** Never asking readers: a cluster that only they use would have nobody to tell two partners apart.

**Test.** The script, in CI. Its longest write is now 1.2 s. **Cost:** a link that is bad only for readers counts for nothing while a writer is connected.

**Left.** A credential that may write can still do this with many ids, as the manual says.
