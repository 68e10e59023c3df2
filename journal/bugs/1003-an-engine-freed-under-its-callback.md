# 1003: an engine was freed under its running `on_recall`

**Found by** the test of the libraries at 3899fcad.

**How it showed.** A callback that called `onecopy_engine_release` while `onecopy_engine_free` ran crashed 20 of 20 hosts, once the allocator overwrote freed memory.

**Cause.** The field whose drop waits for the callback was dropped last.

**Fix.** It is dropped first. Nothing else was tried, and it costs nothing.

**Test.** stuck/engine_is_freed_under_its_callback.py.
