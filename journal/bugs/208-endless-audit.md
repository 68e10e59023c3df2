# 208: a node could keep an audit running

**How it showed.** A read-only node answered each page with an empty one that named a next, and `audit` never ended.

**Cause.** The scan followed the node's cursor for as long as there was one.

**Fix.** A cursor must rise. Each node also gets 20 s in all, and 0.5 ms for each block that a directory lists for it or that it is asked about. After that it is named as unreachable.

**Test.** `an_audit_ends_and_names_the_nodes_whose_pages_never_do`.

**What lost.** A limit on pages from the node's own count, which it can make up. A limit on pages alone would also let it take 2 s for each.

**Cost.** An honest node whose pages take over 64 ms each, for more than 20 s, is named too.

**Tried against it.** A node that filled its pages with invented copies earned time for each, and the audit had not ended after 90 s. Copies of one block
were also paired each with each. A node is now named once it has shown 16,384 more unlisted copies than listed ones, and a copy is paired with eight others
at most (`an_audit_ends_and_names_the_nodes_that_invent_copies`). Fewer invented copies are findings that name the node, as a broken node's would be.
That is [215](215-invented-copies.md).

Found by: the review of 317d1f6.
