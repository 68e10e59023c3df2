# 1103: A standby that reconnects is refused at a gap

- **Found by.** A test of [1023's fix](1023-a-hole-in-the-archive.md).
- **How it shows.** The standby logs `the volume has lost a part of it` at each try.
- **Cause.** It asks for its whole current segment. The primary's start had passed over a lost block of that, and marked its pages so that nobody is sent zeros.
- **Fix.** The start takes the block from `pg_wal`, as in [1093](1093-a-gap-that-local-wal-could-fill.md). In a rebuilt directory, the standby's own segment serves if it is copied in.
- **Beside it.** If the block had the header of the checkpoint's segment, a rebuilt instance ended with `could not locate a valid checkpoint record`. It is now refused, and told which block is missing.
  A test of that found a standby refused that could have fetched the segment, so it applies only with no signal file.
- **Test.** `tests/cases/run 1103`. The case with `brought` fails without the first fix, and that with `lost` without the second.
- **After a lost host** the primary has those bytes nowhere. Sending zeros was rejected: a standby writes what it gets over its own copy, which its next recovery may need.
  But it writes each message at that message's own offset. So the sender leaves out lost pages that the standby has replayed, by its first reply. One that has not is refused as before, since it would confirm WAL that it cannot replay. So is `pg_receivewal`.
- **Cost.** A sender that is behind the last checkpoint asks the agent twice for each message, where it asked once.
