# 1100: a stopping gateway removed its successor's note

**Found by** a test of [846's fix](846-a-restarted-gateway.md). No release has the note.

**How it showed.** A gateway was paused late in its stop, and the next started on its socket. The first woke and removed the note, so 846 was back.

**Cause.** Only the socket keeps two gateways from one note, and a stop removed it first.

**Fix.** The socket goes last. Connections that come meanwhile are closed.

**Test.** `tests/cases/run 1100`.

**Cost.** A gateway is refused until the last one on its socket has ended.
