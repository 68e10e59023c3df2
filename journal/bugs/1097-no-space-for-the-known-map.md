# 1097: a server ended when `map.known` found no space

**Found by** a test of the operator's tools on a full btrfs, at 2c5077b8.

**How it showed.** At a change of the map, a running server exited with "cannot write map.known", and could not start again. It should have gone on serving reads.

**Cause.** With copy-on-write, even a write in place needs space. [893's fix](893-a-commit-that-finds-no-space.md) taught that to `map.seen` and not to this file.

**Fix.** Both draw on the directory's reserve, and then wait for room in one loop. The server acts on no new map meanwhile.

**Test.** stuck/no_space_for_the_known_map.py, which fails that file's writes through FUSE.

**Cost.** None.
