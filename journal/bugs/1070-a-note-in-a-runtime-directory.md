# 1070: a gateway's note went with its socket's directory

**Found by** reading [846's fix](846-a-restarted-gateway.md).

**How it showed.** With the note gone, a gateway attached after another host had had the volume, so its old client could destroy that host's files. systemd empties a `RuntimeDirectory` at each stop, and `/run/user` at a logout.

**Cause.** The only note was beside the socket.

**Fix.** A copy is among the host's notes, and counts where the first is missing. Moving it there was not built: in a container, the socket's directory may be all that lasts.

**Test.** `so_it_is_though_the_sockets_directory_has_been_emptied`.

**Cost.** Each write of the note is made twice. A gateway that can write none of the host's places warns, and keeps the one note.
