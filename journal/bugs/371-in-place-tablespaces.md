# An in-place tablespace on the volume could not be dropped

**How it showed.** With `allow_in_place_tablespaces`, `DROP TABLESPACE` failed with "Directory not empty". A standby that had a stray file in such a tablespace
stopped at the redo of the drop with "Is a directory", and at every start after. No row was lost.

**Cause.** Such a tablespace has a directory in the link's place, which PostgreSQL removes, and `use_onecopy` and `onecopy_checkpoint` were in it.
The fix for [363](363-redo-kept-a-dropped-tablespace.md) took it for a link.

**Fix.** The drop removes those two files, after the contents and the record. Redo unlinks only a link.

**Tests.** `an_in_place_tablespace_can_be_dropped` and `redo_passes_the_drop_of_an_in_place_tablespace_that_has_a_stray_file` in `tests/postgres/directories.rs`.

**Cost.** A directory that redo could not empty stays, and a later start may record it again, like the orphan of [370](370-a-tablespace-that-was-never-committed.md).

Found by: a separate check of the clients.
