# Unloading the library crashed its host

**How it showed.** A host freed every handle and called `dlclose`, and then died of a segmentation fault.

**Cause.** Some threads end a moment after the last handle, and their code had been unmapped.

**Fix.** The first thread that starts pins whichever object the code is in, with `RTLD_NODELETE`. A linker flag would have missed a plug-in
that links `libonecopy.a` or the crate. Joining every thread would make a close wait for a name server.

**Test.** `the_library_stays_loaded_for_the_threads_that_it_leaves`, in `tests/c`.

**Cost.** Once used, the library is never unloaded.

**Tried against it.** A second reading of the change found no way round it, and the case that first showed it now holds.

Found by: the review of 317d1f6.
