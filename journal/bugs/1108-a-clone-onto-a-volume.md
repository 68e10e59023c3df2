# 1108: `.clone` onto a volume stored nothing, and exited 0

**Found by** a test of SQLite's shell. 0.4.0 has it too.

**How it showed.** The target's name was misspelt, or its credential could only read.

**Cause.** The shell passes over the failure of the target's `BEGIN EXCLUSIVE`, as it does on a file. The extension watched only a clone's source.

**Fix.** A lock that fails under that statement of the shell's own sets the exit status. Counting all of the shell's own statements was not built, as a busy schema would fail a sound session.

**Test.** `tests/cases/run 1108`.

**Cost.** None.

**Left.** A test of the fix showed that the status is still 0 if the target has the table already, or its URI has `mode=ro`, `immutable` or `nolock`. No lock fails there. The shell prints the error, and exits 0 for a file that exists too.
