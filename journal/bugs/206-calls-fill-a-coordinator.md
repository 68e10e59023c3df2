# 206: a read-only credential filled a coordinator's memory

**How it showed.** 1,500 links with four calls each grew the leader by up to 939 MiB.

**Cause.** Anyone could ask for the basis of any action. A frame of 63 kB decoded to 1.2 MB, which was kept while the leader confirmed its reign.
A link also kept any process's introduction, with an address of up to 64 KiB.

**Fix.** Asking for a basis needs the right to the action, and is checked before the call waits. Only a server may introduce itself. No refusal repeats a long name.

**Test.** `a_coordinator_keeps_nothing_that_a_node_may_not_send`.

**What lost.** A limit of 512 bytes on a node's frames. It ended the link where a refusal is enough.

**Cost.** None.

Found by: the review of 317d1f6.
