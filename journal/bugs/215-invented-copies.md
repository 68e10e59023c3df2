# 215: a node can fail an audit by inventing copies

**How it shows.** A node, even one that may only read, lists a frame that it was never granted. `audit` reports it and fails. `a_reader_cannot_fail_an_audit_by_inventing_a_copy` is expected to fail.

**Why no fix exists.** An audit is there to find a node that holds a copy with no grant. Such a node sends the same bytes as one that only says so.

| option | why it lost |
|---|---|
| ignore limited nodes | where credentials are limited, an audit would check no node |
| ask for the block's bytes | a reader can read them, and keeping them makes it a true second copy |
| count only copies with a signed grant | a liar shows one that it has given back, as does a broken node that kept its frame |

The harm is [bounded](208-endless-audit.md): the audit ends, its findings name the node, and no read or write is affected.

Found by: a separate check of the fix of 208.
