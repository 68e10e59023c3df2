# 1028: A slot that was brought again was put back

- **Found by.** A test of [827's fix](827-files-that-were-brought.md).
- **How it showed.** A stopped standby got a newer copy of one of its slots, and started with the old one.
- **Cause.** That fix only spared slots that the volume lacked.
- **Fix.** In the directory that saw the clean stop, a slot's file stays if its own checksum holds. Any other directory flushes the file that it takes from the volume, so no power cut passes the old one off as brought.
- **Test.** `tests/cases/run 1028`.
- **Cost.** None.
