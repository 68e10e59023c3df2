# 4043: a running export or import fails at its last step after the coordinators were replaced

**Found by** an independent test at the start of 0.7.0. It is open, and no fix has been tried.

**Promise.** M6, and coordinators.md, step 4: "Running processes learn the addresses by themselves". It is 889's mistake in two more commands. No data is lost, but all the command's work is.

**How it shows.** An export or import runs through a slow pipe while the three coordinators are replaced one at a time, by the manual, 6 s apart. Its node follows them and moves every block. Then it exits 1: "no majority of the coordinators answers (coordinator 0 ... not running; 1 ...; 2 ...)". With two of three replaced it succeeds.

**How often.** 2 of 2 runs, for both commands.

**Cause.** The commands keep `Control`s of their own, made from the file as it was at the start and idle during the copy: src/volume/export.rs:157 (used at :183) and its `Lister`; src/volume/import.rs:61 (used at :70 and for the finish), :133, and the `open_again(file, ..)` after the finish. None shares the node's roster.


Seen once, with no script: if the servers' addresses change meanwhile (`update-servers`), an import ends with "is imported, but no server has confirmed that", and exits 1. Its last step opens a new node with the old file.

**Test.** tests/cases/backups/export_and_import_forget_new_coordinators.py, which is expected to fail.
