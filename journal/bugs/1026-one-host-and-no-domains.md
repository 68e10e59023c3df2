# 1026: a host's servers mirrored each other where the file named no domains

**Found by** a test of [810's fix](810-one-host-in-two-domains.md), with `second_disk_with_no_domains.py`.

**How it showed.** `add-server HOST --disks 2` exited 0, and 43 of 256 shards got both copies on that host.

**Cause.** The check took two missing domains for the same one, while placement takes each for a domain of its own.

**Fix.** The map refuses to add or move a server with no domain to a host that has another.

**Test.** The script, in CI. **Cost:** such a cluster must first name its domains, with `update-servers`.
