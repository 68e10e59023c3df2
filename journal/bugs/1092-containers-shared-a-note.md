# 1092: two containers shared the copy of a gateway's note

**Found by** a test of [1070's fix](1070-a-note-in-a-runtime-directory.md). No release has it.

**How it showed.** They shared their credentials' directory, and used one path for their sockets. A standby that had never had the volume was refused.

**Cause.** The copy was named by that path alone.

**Fix.** The host's name is a part of it.

**Test.** `tests/cases/run 1092`.

**Cost.** Containers that share that name too look like one whose directory was emptied, so each needs its own `ONECOPY_STATE`. The first script was of that kind, and is still refused.
