# 405: volume changes held up failovers and writes

**How it showed.** After a burst of changes to the volumes, a failover took 24 to 27 s. Making volumes beside slower disks stalled writes for 10 s.

**Cause.** The failover's update waited behind the others, each with its syncs, [as a revocation did](202-backlog-of-volume-changes.md). A mirror also
acknowledged nothing until the latest mark of its primary was durable, and a run of marks starved it.

**Fix.** Updates that come during one sync share the next. A durable write waits only for the marks that came before it (`lane/marks.rs`).

**Tests.** `a_write_waits_for_the_marks_before_it_and_for_no_later_one`, and `changes_that_come_faster_than_a_server_makes_them_durable_form_no_queue`.

**Cost.** A failover can still wait for the syncs of two merged updates.

**Tried against it.** A limited node attached its own volume 4,932 times in 40 s, with every sync 5 ms slower. The failover after that took 0.1 s.

Found by: the review of 317d1f6.
