# A call from a thread's destructor aborted the host

**How it showed.** A C thread wrote a block from a `pthread_key_create` destructor, and the process aborted.

**Cause.** A waiting caller parked through Rust's handle of its thread, which is gone by then.

**Fix.** It sleeps on a futex of its own.

**Test.** `a_thread_can_call_from_its_destructors`, in `tests/c`. It also connects, opens an engine and frees all.

**Tried against it.** A second reading of the change found no way round it, and the case that first showed it now holds.

Found by: the review of 317d1f6.
