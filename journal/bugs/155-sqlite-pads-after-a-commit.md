# An SQLite commit failed as the file was padded

**How it showed.** With `auto_vacuum = FULL`, 5 of 48 writers that were frozen in `COMMIT` got an I/O error, and had committed.

**Cause.** After its commit SQLite sets the file's size. A later transaction had shrunk the file further, so SQLite wrote a page of zeros in place of
truncating, and that write reported the lost lock.

**Fix.** Once the journal has been emptied, that write is dropped. Trimming the journal to its size limit reports nothing either.

**Test.** `a_commit_stands_if_a_later_one_has_shrunk_the_file_further`, in `tests/sqlite`.

**Cost.** None.

Found by: a separate check of the clients.
