# 1550: a node's credential could not list a large clone

**Found by** an independent test, which exported a clone of 190 MiB with a read-only credential. The tests' clones fit one page of a listing, or used an administrator's.

**How it showed.** The export failed after 20 s with "does not allow inspecting servers". The NBD gateway, SQLite and PostgreSQL's agent list blocks in the same way. No release has clones.

**Cause.** A clone's listing walks its ancestors first, so a full page ends at an address under another id. A server refused a node's query that went on from such an address.

**Fix.** It allows that for a clone. The walk itself starts again at an id that is none of the clone's, so it shows no other volume's blocks.

**Test.** `a_clones_credential_lists_more_inherited_blocks_of_a_shard_than_a_page_holds`.

**Tried by another tester.** Read-only credentials exported a clone's snapshot and a clone of that, each of 200 MiB. The second was exported again and again while both clones were flattened and their ancestors deleted. Every image was right, and no credential read an ancestor.
