# A dropped tablespace's link came back, and later stopped checkpoints and starts

**How it showed.** A tablespace was made and dropped, another got tables in the same directory, and PostgreSQL crashed before a checkpoint.
Once the second was dropped too, every checkpoint and start failed, and named a tablespace that was in no catalog.

**Cause.** Redo made the first one's link again. It could not remove the directory, which had the second one's files, and PostgreSQL then leaves the link.
The next start recorded that as a tablespace on the volume, and insisted on its directory from then on.

**Fix.** If another link leads to the same directory, redo of the drop removes only the link and its record. It no longer tries to remove the later
tablespace's subdirectory. For instances that already have such a link, `DROP TABLESPACE` also removes those to its directory that are in no catalog.
The checks of 180 to 182 are unchanged.

**Considered.** Letting the agent pass over a link whose directory is empty. That is what an unmounted disk looks like.

**Tests.** In `tests/postgres/directories.rs`: `a_directory_that_two_tablespaces_had_in_turn_is_accepted`, which now drops the second, and
`a_link_that_an_earlier_release_left_goes_with_the_directory`.

**Cost.** The patch has changed, so PostgreSQL must be built again.

Found by: a reading of the fix.
