# 4083: the dead host of an older library barred every rollback

**Found by** an independent test of the fix of 3401, which caused it. A host with a gateway of 0.6.0 lost its power. A rollback of another volume was still refused after 60 s, and 330 s into a plain cut.

**Cause.** The coordinators list a link until the kernel gives up on it.

**Fix.** The refusal names `--older-libraries-stopped`, by which the operator vouches for the hosts that it lists. The way back from a second site has it too.

Ending silent links sooner lost. A host that is only cut off would go unseen after seconds, which widens what is left of [4082](4082-a-rollback-overlooked-an-older-library.md).

**Test.** snapshots/dead_host_of_an_older_library_bars_rollbacks.py, which gives the flag once the refusal has named it. It needs 0.6.0's binary.
