# 1035: A database that a crash had left half made or half moved kept its space

- **Found by.** A test of [869's fix](869-orphaned-tables.md).
- **How it showed.** Its files came back when they were deleted, so the database could never be moved there, nor the tablespace dropped.
- **Cause.** `onecopy_drop_orphans()` looked only at the current database, and knew a file by its number alone, which a move keeps.
- **Fix.** It knows a file by its tablespace too, and drops the directories that no row of `pg_database` names.
- **Test.** `tests/cases/run 1035`.
- **Cost.** If it finds such a directory, it waits for the open transactions of all databases, and for a checkpoint.
