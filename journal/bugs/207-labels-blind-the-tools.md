# 207: long labels made a server's status unreadable

**How it showed.** With 270 idle connections, each with a label of 4,000 bytes, `status`, `audit`, `ok-to-stop` and `/readyz` failed.

**Cause.** The status lists every node with its label, and passed the tools' limit of 1 MiB. Each silent connection also left an audit incomplete.

**Fix.** A server keeps 256 bytes of a label, which is the library's limit, and puts 128 KiB of them for each lane in a status. Tools take answers of 32 MiB.
An audit does not miss a silent node that has never asked any server for a block.

**Tests.** `long_labels_leave_a_servers_status_readable`, and `silent_connections_that_never_asked_for_a_block_leave_an_audit_clean`.

**What remains.** A node that has asked for a block and then stays silent is named, and the audit is incomplete. It may hold a copy, so that is the true answer.

**Cost.** Labels are shorter with over 512 nodes. A node's status has one more field on the wire.

**Tried against it.** By reading, every grant follows a request, and a node stays listed as having asked while it has a session. But that mark was
taken from a second census alone, which the one server that knew could miss. The first census now counts too. No test shows that.

Found by: the review of 317d1f6.
