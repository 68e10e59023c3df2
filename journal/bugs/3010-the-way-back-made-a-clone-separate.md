# 3010: The way back made a former clone a separate instance

- **Found by.** The test that followed 0.6.0's manual as a user would.
- **How it showed.** `rebuild` exited 0 with a new identifier, no slots and archiving off.
- **Cause.** A volume that began as a clone stayed one for `rebuild`.
- **Fix.** A promoted replica whose instance last ran on its source takes that one's place, clone or not. Any other promoted replica is treated as an import, so it needs a role if it may archive.
- **Test.** `a_former_clone_keeps_its_identity_and_its_archive_on_the_way_back` in `tests/postgres/branches.rs`.
