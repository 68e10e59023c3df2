# 4351, 4354, 4359: a start as a standby hid that the volume had gone back

- **Found by.** An independent test.
- **How it showed.** A subscriber got 1,010 of 2,000 rows, with no error. Its publisher had been rolled back, and then stayed a standby (4354), or replayed a later timeline and was restarted (4351), or streamed from a standby that lagged (4359).
- **Cause.** Slots were invalidated only at the end of a recovery that still owed a timeline. Each of those three got round that.
- **Fix.** The agent invalidates the slots' files at the first start, and stores them together with the new counts. A timeline stays owed until a recovery has ended on a later one, which covers subscriptions too.
- **Test.** `tests/cases/run 4351 4354 4359`.
- **Cost.** A standby that has gone back loses its logical slots even if it then streams all that they had seen.
