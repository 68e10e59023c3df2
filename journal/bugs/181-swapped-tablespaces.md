# Two tablespaces' directories passed for each other

**How it showed.** They were swapped after a crash. The start succeeded, and recovery freed the pages of a table whose file it did not find.

**Cause.** A checkpoint gave every directory the same stamp.

**Fix.** The stamp ends in the tablespace's OID. Redo brings back a dropped tablespace's link beside a later one's to the same directory ([351](351-a-dropped-tablespaces-link.md)), so links to one
directory share the lowest OID. The record lists whole stamps, so earlier ones still open, and the first start replaces them.

**Tests.** In `tests/postgres/directories.rs`: `two_directories_that_were_swapped_are_refused`. `a_directory_that_two_tablespaces_had_in_turn_is_accepted`
and `a_stamp_that_names_no_tablespace_still_opens` guard the fix itself.

**Cost.** None. A swap just before the first start of this release is not seen.

Found by: a separate check of the clients.
