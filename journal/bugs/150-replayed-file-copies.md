# A standby replayed a copy of files as blank pages

**How it showed.** A standby kept on a volume a tablespace that its primary had in files. After `CREATE DATABASE ... STRATEGY file_copy` on
the primary, it had 109 of 100,001 rows, and no error.

**Cause.** The patch refused the commands that copy files, and not their replay. The copied files were sparse, and had no place on the volume.

**Fix.** `dbase_redo` stops before it touches anything, if either tablespace is on the volume. Copying the pages instead would keep the
standby going, but is a feature that the commands themselves lack.

**Test.** `a_copy_of_files_is_not_replayed_onto_the_volume`, in `tests/postgres`.

**Cost.** Such a standby stops for good at that record. It can be promoted from just before it.

**Tried against it.** A second reading of the change found no way round it, and the case that first showed it now holds.

Found by: the review of 317d1f6.
