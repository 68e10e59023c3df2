# 4355, 4357: a gateway's note missed another cluster, and another snapshot

- **Found by.** An independent test.
- **How it showed.** An old client was served from a backup that had been imported into a new cluster (4355), and from a new snapshot of the same name (4357).
- **Cause.** The note named the volume's id but not its cluster. A snapshot's gateway kept no note, as a snapshot never changes, but its name can pass to another.
- **Fix.** The note names the cluster, and every gateway keeps one.
- **Test.** `tests/cases/run 4355 4357`.
- **Cost.** A snapshot's gateway that is stopped under a client refuses the next snapshot, as for any volume.
