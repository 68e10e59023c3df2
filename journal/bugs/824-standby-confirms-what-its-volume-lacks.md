# 824: A standby confirmed WAL that its volume lacked

- **Found by.** An independent review of 0.4.0, case postgres/pg_rebuilt_standby_is_behind_its_slot.py and
  postgres/pg_rebuilt_standby_archives_half_a_segment.py and postgres/pg_synchronous_standby_confirms_what_its_volume_lacks.py.
- **How it showed.** Rebuilt, it was behind its slot, archived half a segment, or lacked synchronous commits.
- **Cause.** It stored WAL only as it replayed it, and confirmed it after a local flush.
- **Fix.** The receiver waits for the volume in place of that flush. When it stops, replay stores from its own position again, as the last record may
  be torn. A start drops the `.ready` of a segment that it can make only in part, and a cascading sender waits for WAL that came from an archive.
- **Test.** `tests/cases/run 824`.
- **Cost.** A standby confirms nothing while its volume is out. WAL that waits for replay when the receiver stops is stored twice.
- **Since.** A review of this fix found that half a segment lost its `.ready` only if the start had made its file. After a start that was cut short, the half was archived.
  It now loses it in any file, and replay marks it again: postgres/pg_second_start_archives_half_a_segment.py.
