# 1119: `restore apply` refused a store that had not run since its survey

**Found by** a test of the store and the tools at 77e02035. 0.4.0 has it too.

**How it showed.** A store with two tiers had lost journal pages, and its flash was over its limit. `apply` said that no survey shows it. A second survey and plan worked.

**Cause.** The survey moved blocks to the disk tier, which flagged the unreadable ones. So the list of the shard's latest sound versions had changed by the time of `apply`.

**Fix.** A survey opens flash with no limit. Leaving that list out of the comparison was not chosen, as the plan relies on it.

**Test.** stuck/apply_refuses_a_salvaged_store.py.

**Cost.** None. A flash whose file system is full still moves blocks, and may need the second survey that the message asks for.
