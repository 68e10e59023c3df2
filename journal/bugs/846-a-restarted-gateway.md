# 846: a restarted gateway let its old host destroy another's files

**Found by** a review of a2ec272c, with `restarted_gateway_lets_the_old_host_go_on.py`.

**How it showed.** Host A's gateway died. B took over, synced 20 files and stopped. A's gateway was started again, QEMU reconnected, and A's kernel wrote its old metadata over B's files.

**Cause.** A gateway kept nothing of its last attachment, and the map kept nothing of an attachment that had ended.

**Fix.** An exclusive gateway writes the boot id and its node beside its socket. While that note stands, it attaches only in direct succession to that node:

- After a crash the attachment is still that node's, and is replaced by the usual compare-and-swap.
- After a clean stop the coordinators remember who detached (`MapEdit::Detacher`), and `VolumeEdit::Reattach` compares that. Both are of version 6.

A refused gateway attaches nothing, so a supervisor that keeps starting it does not disturb the other host. The note goes at a clean stop with no client connected or expected back,
so a planned move there and back needs no reboot. A client that only read may be a probe, and does not count as the one that was expected.

**Options that lost.**

- Staying attached after a stop under a client needs no state in the map, but the manual promises that a stopped gateway detaches.
- The shards' `generation` is the whole cluster's, so restarting two gateways of one host would refuse the second.
- A digest of the volume also catches writers that never attach, but takes time in proportion to its size.

**Tests.** The script, in CI. In tests/nbd.rs: `a_gateway_whose_client_may_remain…`, `a_refused_gateway_leaves_the_volume…` and `a_volume_comes_back…`.

**Cost.** Two synced writes of a small file at a start. Nothing for a request. Before version 6 is finalized, a gateway that was stopped under a client needs its note removed.

**Left.** A gateway of 0.4.0 leaves no note, so the first start after the upgrade is unguarded. A writer that does not attach is not noticed, which is what leaving out `--exclusive` means.
