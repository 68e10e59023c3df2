# 4020: long trims hold every other request of their NBD connection for over 5 s, with no fault

**Found by** an independent test at the start of 0.7.0.

**Promise.** N4 and P6/D4: even a server's failure is a wait of 5 s at most, and here nothing fails. jobs.rs: "a large one does not hold up small ones".

**How it shows.** A cluster with 2,880 shards (about what `init` gives 36 servers). A client sends 384 trims of 64 MiB on an empty disk, and writes one
block at a time on the same connection. A write waits 8.5 s. With trims of 63 MiB, which visit every block and list nothing, the worst is 0.25 s.
With 1,024 shards and 1,000 trims (the documented limit is 1,024 in flight) it was 13.4 s, and with 128 trims 2.0 s. With 24 shards it is 0.1 s.
64 MiB is exactly what `nbd map` sets as `discard_max_bytes`, so `mkfs` and `fstrim` send these (not run in a guest).
The wait is trims in flight times shards, and should grow with the distance to the servers too.

**How often.** 2 of 2 runs of the script (8.5 and 10.9 s), and once more at 1,024 shards. The machine was busy, but the control ran beside the same load.

**Cause.** `crates/nbd/src/jobs.rs:231` calls `Thin::visits` on the connection's own thread, which blocks in `listings.rs:43`. Each listing asks *every* shard
and fetches the map (`tools/inspect/src/lister.rs:184`), though 64 MiB lie in at most 512 shards. `LISTING_TIMEOUT` counts only silence. The loop at
`jobs.rs:137-140` runs the listings of all jobs whose settles have ended back to back, and meanwhile no request is read and no reply sent.
Block status (`jobs.rs:149`) blocks in the same way, and all connections share the one listing thread.

**Fix.** A request that needs a listing waits for it by itself, and the connection goes on. Each connection has one question with the listing thread at a time, so connections take turns.
A trim can now begin while block status waits, so a hole never reaches past its listing.

**Tests.** connectors/nbd_long_trims_hold_their_connection.py fails without the fix. `a_connection_asks_one_question_at_a_time_and_waits_for_none` and `a_hole_ends_where_its_listing_did` are new.

**Cost.** One more open file for a connection that has asked for a listing. The trims themselves are no quicker, as each listing still asks every shard.
