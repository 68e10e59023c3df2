# 1051: any NBD client that wrote and left ended the note for all

**Found by** a test of [846's fix](846-a-restarted-gateway.md).

**How it showed.** A tool wrote through a restarted gateway while the mounted host was idle. The next stop removed the note, and that host later destroyed 20 of 20 files of another.

**Cause.** One flag stood for all clients that had been cut off.

**Fix.** The note names each client's process before it is served, and only that process's own leaving takes it out. Leaving during a stop does not count.

**Test.** `tests/cases/run 1051`.

**Cost.** Two synced writes of the note for each client's process. If one dies while it is cut off, the note lasts until a reboot or its removal.
