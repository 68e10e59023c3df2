# 184: a coordinators' log of 317d1f6 replayed to another map

**How it showed.** Under 317d1f6, `declare-lost` named a server that a restore had picked to lead. The server came back, and the cluster was healthy. After the upgrade
every server exited, as the map lacked changes that it had seen. With the later terms on a stopped disk, old blocks might have been served.

**Cause.** The log holds commands and not their results, and three rules had changed in place.

| then | since |
|---|---|
| `declare-lost` barred a placeholder like any member, to no effect. 0.2.0 did too. | That value means a banished server, so a logged return or `add-server` left it absent, and later proposals missed their revisions. |
| `awaits_merge` ended with the next in-sync set. | It ends with a floor or a mirror. |
| `given_up` ended with any mirror, and never with a check. | It ends once there is also no newcomer and no former holder. |

`note_lost`, `Released` and `GiveUpHolders` belong to commands that 317d1f6 could not write.

**Fix.** A file of format 2 is converted as it is read. Its proposals become `EarlierPropose` and its `declare-lost` becomes `EarlierExecute`, which keep the old rules wherever they
are copied to. Barred placeholders are dropped from its snapshot and its `Overwrite` entries, and from those of format 1. If one half of the header is damaged, the other tells the format.

Turning each entry into its result, as for format 1, lost: it drops orders' receipts, and makes a restore take uncommitted entries.

**Evidence.** A checkout of 317d1f6 wrote 3,000 logs of 400 random orders and proposals, for 3 to 8 servers. By today's rules 2,390 ended in another map. With the fix,
the whole ledger is the same after every entry, but for the barred placeholders: from the start, from a snapshot in the middle, and after a rewrite.

**Tests.** `every_entry_of_format_2_gives_the_ledger_that_it_gave_then` keeps one of those logs, which fails if any one kind of entry is left unconverted.
`a_flipped_header_changes_the_rules_of_neither_format` and `the_same_entries_in_format_3_keep_its_rules` hold the border between the formats.
Each was seen to fail: the first with no conversion, the second with the checksum's half ignored, and the third with format 3 converted too.

**Cost.** Two more kinds of entry, so an earlier unreleased build refuses a log that has them.

**What stays.** A log that an unreleased build has already rewritten in format 3 replays as it did there, since its servers may have seen that result. If they refuse it, `restore` is the way out.

**A header that tells nothing.** A format 2 file whose header was damaged in both halves was taken for format 3. Such a file is now replayed both ways. If the maps differ after any entry, it counts as
unreadable, and its coordinator catches up from the others. `a_log_whose_header_is_gone_counts_as_damaged_if_its_format_matters` shows it, and fails without that comparison.

Found by: a separate check of the operator's tools.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Formats 1 (up to 0.2.0), 2 (commit 317d1f6) and 3 (0.3.0) hold requests. A start carries each out by the rules of that release, and keeps its result in the same place of the log, committed or not. The file is replaced in one step, once the coordinator has heard from the others. If its header is too damaged to tell format 2 from 3, and the map depends on that, the file counts as unreadable.

| log | what can differ from the map that its build had |
|---|---|
| format 3, with no server's proposal since its snapshot, not even a write's floor | the result of a `declare-lost`, `accept-loss`, `add-server` or `drain` since then |
| format 1 or 2 from before its release | anything; export from such a build, and do not upgrade it |
