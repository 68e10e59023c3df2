# A dropped future's write landed late

**How it showed.** `tokio::time::timeout` gave a write up while the network held it. Another node settled the volume and wrote the
block. The first write then arrived, and replaced the later one.

**Cause.** The primary challenged the write, and its node said that it was still wanted. Only a hung-up socket counted as a caller
that had gone.

**Fix.** A dropped future counts too. Its write is no longer sent, sent again or vouched for, like one of unknown outcome.

**Test.** `the_write_of_a_caller_that_gave_up_never_lands_on_a_later_one`, in `tests/late_writes`.

**Cost.** A write that is polled once and dropped is now lost if it could not be sent at once, or meets a rival or a failover.

**Tried against it.** A dropped `Queue` did the same. It promises to run what was submitted, so its drop now waits for its writes, each until its
deadline at most. `no_write_of_a_dropped_queue_lands_on_a_later_one` failed before. A queue that is dropped on the node's own background thread, by
a waker that runs its task in place, cannot wait. Its writes could still land late, and now end as a dropped future's do: `nor_does_one_of_a_queue_that_is_dropped_on_the_background_thread`.

Found by: the review of 317d1f6.
