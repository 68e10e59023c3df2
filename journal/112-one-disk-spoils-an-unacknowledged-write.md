# One disk spoiled an unacknowledged write, and then led

**How it showed.** One disk lost some writes that the other never stored, and both servers died. The faulty one was further on, so it led,
and its resync made holes of the acknowledged versions on the other. The same followed a takeover by a mirror that had lost such a write.

**Cause.** A new primary inherited every write that its journal listed. Only those of an unsealed commit were checked.

**Fix.** There are two ways to come to lead, and each has its own.

- After both have restarted, the leader reads the writes that the other disk lacks, and undoes those that fail. They must follow the floor without
  a gap, and the disk must not have noted their commit. A resync now ends only once its copies have committed, so no copy passes for such a write.
- A mirror keeps the bytes of each write in memory until it hears of the commit. If it takes over, it reads them back, and repairs from memory.
  Nothing is undone, so it need not know who was told. From then on they are as safe as any write of a lone survivor.

Reading every write back before its seal would double the device's work, and miss what rots while the power is off.

**Tests.** The simulator's `damage::unacknowledged`, and `writes_that_one_disk_lost_and_the_other_never_stored_are_undone_when_both_restart`.

**Cost.** A mirror holds up to 1,024 more buffers for each shard. An undo delays the shard's start to 3.25 s.

**Left open.**

- A server that goes on alone after `declare-lost` cannot know what the other disk lacked. Its spoiled writes stay lost until `recover`.
  The same holds for a pair that has been going on without coordinators.
- A disk notes a commit up to 100 ms late. If a pair acknowledges its first writes without coordinators, both servers die within that time,
  one disk is set back and the other spoils the write, it is undone. Both disks have then lost an unwitnessed write.
  `nor_is_the_first_write_of_a_pair_without_coordinators` shows it. Closing it needs a durable note on both disks before a pair gives up on its witness.
