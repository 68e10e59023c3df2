# 158: an SQLite writer wrote over a dead writer's journal without emptying it

**How it showed.** A connection with `journal_mode = TRUNCATE` wrote under an open cursor. Another wrote 4 MB of journal and died. The first one's
next journal then had that length too. No wrong answer was seen.

**Cause.** The journal was emptied when SQLite opened it, and under a cursor it stays open. An append is all or nothing only because the length
follows the blocks. With the old length, a crash could leave a record made of both writers' blocks, with only SQLite's sparse checksum to refuse it.

The dead writer's journal itself is not needed: the cursor's lock kept it from the database.

**Fix.** A transaction's first write to the journal empties it too.

**Test.** `a_journal_that_stayed_open_under_a_cursor_keeps_nothing_of_a_dead_writers`, in `tests/sqlite`.

**Cost.** None, unless a journal was left.

Found by: a reading of the code.
