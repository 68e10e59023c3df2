# A full disk ended the coordinators, so no volume could be deleted

**Shown by** a store that took its holes back down to the file system's last byte, and by a log that filled the coordinators' disks.

**Cause.** Only growth at the file's end left the last 4 MiB alone. And a coordinator had no space of its own, so its next write to `map.log` ended it.

**Fix.** The 4 MiB hold for any space that a store takes. Each data directory has a file `reserve` of 1 MiB. A write of a small file that finds the disk full
shortens it, 32 KiB at a time, and is made again. It is filled up whenever a file is replaced, as `map.log` is every 1,024 entries.

**Tests.** `a_store_that_takes_its_space_again_leaves_the_last_of_it_to_others` and `coordinators_on_a_full_disk_change_the_map_and_restart`.

**Tried against it.** A program that went on writing took what each step left, so the reserve lasted for about 128 KiB of log. A write now takes that
back at once: `a_program_that_goes_on_filling_the_disk_gets_none_of_a_directorys_reserve`.

A coordinator with no reserve left, as at its first start after an upgrade on a full disk (304), now waits for room and no longer exits. The others go on without it.
Test: `a_coordinator_that_is_upgraded_on_a_full_disk_waits_for_room_while_the_others_serve`. It replaces one that wanted the log rewritten with no free byte, which only an overwrite that a crash could tear would do.

A program that takes every byte in the moment that it is free still drained the reserve, and the coordinator then waited. Its log now has two spare files. When the disk is full, the log is written
over the longer one, with zeros after it, and the two exchange names. No space is ever free. A spare's length cannot show that a backup was copied over it, so the bytes around the last record's end are compared.
Allocating past the file's end lost, as each snapshot needs a new file. Tests: `so_they_do_beside_a_program_that_takes_each_free_byte_at_once` and
`a_spare_takes_records_unless_a_backup_of_its_length_was_copied_over_it`. The first replaces an expected failure that asked the reserve itself to withstand such a program, which freeing space cannot.

**Cost.** 1 MiB for each directory, and at least 1 MiB more for a coordinator's, which also keeps its log's bytes in memory. On tmpfs, refilled holes are now written with zeros too.

Found by: the review of 317d1f6.
