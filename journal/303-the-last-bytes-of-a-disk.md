# A full disk ended the coordinators, so no volume could be deleted

**Shown by** a store that took its holes back down to the file system's last byte, and by a log that filled the coordinators' disks.

**Cause.** Only growth at the file's end left the last 4 MiB alone. And a coordinator had no space of its own, so its next write to `map.log` ended it.

**Fix.** The 4 MiB hold for any space that a store takes. Each data directory has a file `reserve` of 1 MiB. A write of a small file that finds the disk full
shortens it, 32 KiB at a time, and is made again. It is filled up whenever a file is replaced, as `map.log` is every 1,024 entries.

**Tests.** `a_store_that_takes_its_space_again_leaves_the_last_of_it_to_others` and `coordinators_on_a_full_disk_change_the_map_and_restart`.

**Cost.** 1 MiB for each directory. On tmpfs, refilled holes are now written with zeros too. A program that takes every freed byte at once can still use the reserve up.
