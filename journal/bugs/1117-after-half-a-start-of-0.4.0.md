# 1117: After half a start of 0.4.0, a sound volume is refused

- **Found by.** A test that went back and forth between the releases. **Open.**
- **How it shows.** `it has lost block 65536, which says where some of its pages are`. 0.4.0 still starts the instance, with every row.
- **Cause.** 0.4.0's start writes lists of extents without their counts, and only later a skeleton that expects none. In between, a list looks as if it had been set back.
- **Why it stays.** A list that was really set back to 0.4.0's time has no count either, and believing that one mixes tables up. So accepting a count of zero was rejected. The refusal now names the way on.
- **Test.** `tests/cases/run 1117` stages that write, and is expected to fail.
