# 3006: the move back overwrote the live site unasked

**Found by** the review of 0.6.0, with `tests/cases/backups/move_back_goes_on_after_its_first_command_failed.py`.

**How it showed.** The first of the manual's three commands was interrupted. The second opened the old site's old data, and the third put that over the live site. Both exited 0.

**Cause.** Neither asked, and the manual's lines ran whatever the one before had done.

**Fix.** `volume replicate` says how much the other volume has that never came here, and asks or needs `--yes`. It looks again once nothing more can be written. So does `--full`, where it overrides a refusal.
`volume promote` asks if no round has ended since the volume was a source. The manual joins its commands by `&&`.

**Tests.** That script, and `replicas::a_promotion_gives_the_last_whole_moment_…`.

**Cost.** A script that takes the way back over a diverged volume needs `--yes`.
