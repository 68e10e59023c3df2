# A dropped future's write landed late

**How it showed.** `tokio::time::timeout` gave a write up while the network held it. Another node settled the volume and wrote the
block. The first write then arrived, and replaced the later one.

**Cause.** The primary challenged the write, and its node said that it was still wanted. Only a hung-up socket counted as a caller
that had gone.

**Fix.** A dropped future counts too. Its write is no longer sent, sent again or vouched for, like one of unknown outcome.

**Test.** `the_write_of_a_caller_that_gave_up_never_lands_on_a_later_one`, in `tests/late_writes`.

**Cost.** A write that is polled once and dropped is now lost if it could not be sent at once, or meets a rival or a failover. A dropped
`Queue` is unchanged: it promises to run what was submitted, so those writes stay open calls until their timeout.
