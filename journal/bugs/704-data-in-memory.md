# 704: data in memory

**Problem.** A server whose data directory was on tmpfs acknowledged writes, and `status` called it healthy. `fsync` succeeds there, so nothing
told the operator that a reboot would empty it. Some systems put `/tmp` on tmpfs.

**Decision** (8a2804e8). `server` and `coordinator` refuse such a directory before they write to it, unless the cluster is a trial. They look at the
directory and at each entry in it, since a second tier is a link or a mount point.

| option | why it lost |
|---|---|
| A warning in `status` | The write is acknowledged all the same. |
| Refuse always | Tests and benchmarks run on tmpfs, and `demo` runs wherever `TMPDIR` is. |
| `up` adds `trial = true` to every file that it reopens | Earlier releases refuse unknown keys, so one failed start of the new release would bar the way back. It adds the key only to a directory in memory. |

**Cost.** One `statfs` for each entry, at the start. A RAM disk under ext4, or an overlay on tmpfs, looks like a disk and is not found.
