# 927: `nbd --timeout` came four times late

**Found by** a review of a2ec272c, with `nbd_timeout_comes_four_times_late.py`.

**How it showed.** With `--timeout 2s`, the last of 1,024 reads failed after 8 s. It now does after 2.0 s.

**Cause.** The time counted from the start of each block's call, and only 256 run at once.

**Fix.** A request's time counts from its arrival, and again from the end of each of its blocks. One deadline for the whole request would have failed long trims that were making progress.

**Test.** The script, in CI. **Cost:** a look at the clock for each block, and only with `--timeout`.
