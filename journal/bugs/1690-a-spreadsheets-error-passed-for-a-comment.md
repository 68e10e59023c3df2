# 1690: A spreadsheet's error in a trace passed for a comment

- **Found by.** Giving `plan` one trace in 42 forms, as people and spreadsheets save it.
- **How it showed.** A row whose first cell was `#N/A` was left out without a word: 299 accesses of 300 were replayed.
- **Cause.** Any line that begins with `#` had become a comment, and so does each of a spreadsheet's errors.
- **Fix.** Those seven words begin no comment, so the row is refused with its line's number.
- **Test.** `anything_else_names_its_line`, in `rigs/bench/src/trace`.
