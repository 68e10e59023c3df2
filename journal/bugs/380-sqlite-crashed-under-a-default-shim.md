# 380: SQLite crashed if its default VFS was a shim

**How it showed.** A program made a shim its default VFS, such as APSW's pass-through, and then loaded the extension. Every statement on a volume ended in a segmentation fault.

**Cause.** Our VFS copied the default's clock, sleep, randomness and loader, but had `pAppData` of its own. The shim's methods took that for their state.
At first only such calls as `date('now')` crashed. Since the fix of [169](169-sqlite-old-answer-after-a-failed-commit.md), SQLite reads the clock for each statement.

**Fix.** Those methods come from SQLite's `unix` VFSes, which ignore the VFS that they are called with. Forwarding each to the default was not built: it takes nine functions, and would crash once a program had freed its shim.

**Test.** `the_default_vfs_may_be_a_shim_with_state_of_its_own` failed before.

**Cost.** A shim's own clock does not apply to a volume's connection. Temporary files still go through the default.

Found by: a separate check of the fix of 169.
