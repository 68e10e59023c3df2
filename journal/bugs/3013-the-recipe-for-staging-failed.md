# 3013: The recipe that refreshes staging failed for PostgreSQL

- **Found by.** The test that followed 0.6.0's manual as a user would.
- **How it showed.** Three of its four commands failed, and staging kept its old rows.
- **Cause.** A stopped instance stays attached, and the recipe had no `volume detach`.
- **Fix.** The recipe has it, and sets the RAM limit again. Letting `volume delete` pass a silent holder lost: the attachment is what keeps a stopped database from a mistyped deletion.
- **Test.** `tests/cases/run 3013`, whose copy of the recipe changed with the manual's.
