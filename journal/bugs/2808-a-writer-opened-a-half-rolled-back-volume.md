# 2808: a node's credential could open a half rolled-back volume

**Found by** the review of 0.6.0, with `tests/cases/security/a_writer_opens_a_half_rolled_back_volume.py`.

**How it showed.** A detach in the name of the killed command opened the volume, with blocks of two moments.

**Cause.** A rollback ended by an ordinary detach, which any writer may order, and anyone can read the attachment in the map.

**Fix.** From version 8 on, no attach or detach passes on a closed volume. The order that opens it is an administrator's.

**Tests.** That script, and `users_can_neither_attach_nor_change_a_closed_volume_…` in `rules/map/tests/rewrites.rs`.
