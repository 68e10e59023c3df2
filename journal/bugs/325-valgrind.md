# The host crashed under Valgrind

**How it showed.** Any program that connected died of a segmentation fault under `valgrind --tool=none`.

**Cause.** `rustix` asked the kernel for the vDSO's address, and Valgrind has unmapped it.

**Fix.** With its feature `use-libc-auxv` it asks the C library, which Valgrind has told that there is none.

**Test.** `a_host_runs_under_valgrind`, in `tests/c`.

**Tried against it.** A second reading of the change found no way round it, and the case that first showed it now holds.

Found by: the review of 317d1f6.
