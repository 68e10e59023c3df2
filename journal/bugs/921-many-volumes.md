# 921: reads over 1,024 volumes timed out

**Found by** a review of a2ec272c, with `reads_over_many_volumes_time_out.py`.

**How it showed.** Over half of 16,384 reads failed after 30 s. All now take 1.4 s, on a debug build.

**Cause.** For each reply, every waiting volume counted all its rivals again.

**Fix.** They are counted once for a reply, and only when the window is full.

**Test.** The script, in CI. **Cost:** none.

**Left.** A reply still takes one look at each volume that has calls.
