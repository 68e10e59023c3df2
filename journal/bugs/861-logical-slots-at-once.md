# 861: Logical slots that were read at once crashed PostgreSQL

- **Found by.** An independent review of 0.4.0, case postgres/pg_logical_slots_crash_the_instance.py.
- **How it showed.** `pg_logical/snapshots/….snap was not written by PostgreSQL`, with no fault.
- **Cause.** Several senders rename different bytes over one name under no lock, so their letters reached the register in any order.
- **Fix.** The register leaves these files out. They have their own CRC, and decoding does without a missing one. A check of their existence alone
  would still race with the checkpointer's removal.
- **Test.** `tests/cases/run 861`.
- **Cost.** A snapshot that someone spoils is stored as it is. Decoding reports it, as on files.
