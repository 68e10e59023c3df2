# 1061: `touch standby.signal` in an old directory made a primary

- **Found by.** Reading the code after 0.4.0's fixes. The case then staged it.
- **How it showed.** A standby had been promoted on another host. Its old directory was told to be a standby again, and started as a primary.
- **Cause.** An edit was told by a file's contents. The old directory still had the empty file, so the volume's removal won.
- **Fix.** That file also counts as edited if it is newer than `onecopy_run`. Always keeping it was rejected: an old directory must start as the instance now is.
- **Test.** `tests/cases/run 1061`, which fails without the fix.
- **Cost.** A copy that does not keep the files' times may start as a standby.
