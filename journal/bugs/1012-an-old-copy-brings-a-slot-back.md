# 1012: an old copy of the directory brings a dropped slot back

**Found by** the test of [827's fix](827-files-that-were-brought.md), in 2 of 2 runs. **Open.**

The slot decoded 0 of its 100 inserts. That fix caused it: `make_directory` keeps unknown slots of any directory with the last run's id. The fix stays, as 827 needed no old copy.
Keep them only if this very directory saw the shutdown. Test: postgres/pg_old_copy_brings_a_slot_back.py.
