# 813: `recover` put an older version over the only current copy

**Found by** an independent review of 0.4.0, case loss/recover_overwrites_the_only_current_copy.py.

**How it showed.** After an upgrade from 0.2.0, `recover --restore-from 1 --yes` exited 0, and 96 of 96 acknowledged writes had their old bytes.

**Cause.** The command spared a copy by its kind, `current`. One that was barred had the kind `disputed`, whatever its version.

**Fix.** It goes by the version: while any disk keeps the lost one, no other is written. A disputed copy of another version is now shown as `older` or `abandoned`.

**What lost.** An exception for a block that is named by its number. With `--yes` nothing shows that the operator has seen the copies.

**Cost.** Where the only copy of the lost version is a wrong page, the older one takes `--save` and `onecopy write`.

**Test.** `of_the_writes_that_the_mirror_missed_only_pages_that_end_in_their_crc_await_recover`.
