# 736: space that a copy shares

**Problem.** Within one XFS, `cp` shares the file's extents, so overwriting one takes new space. The store counted them as its reserve. We stopped two servers, copied their stores,
started them and filled the disks. With 0.3.0 the next writes ended both.

**Decision** (513d3521). A start asks which extents are shared. It unshares the heads and the journal's next page, and counts the other shared slots as holes once they are free.
The reserve is then refilled as after any hole. In the same trial both servers ran on, refused writes as full, and served 3,000 reads and 500 discards.

| option | why it lost |
|---|---|
| Unshare the whole file at the start | It copies all the data before serving, and fails on a disk that is over half full. |
| Treat only the slots that are free at the start as holes | A slot in use is freed later, and would join the reserve while still shared. |

**Cost.** More listings of extents at a start and at each growth, and one lookup for each slot that is freed.

A copy of a running server's file was not noticed until the next start: see [893](893-a-commit-that-finds-no-space.md).
