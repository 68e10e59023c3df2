# 1087: a server that took a backup's map stops the true cluster

**Found by** a test of the operator's tools. It is a cost of 166's fix, so 0.4.0 lacks it.

**How it showed.** Everything was started on a backup by mistake. One server had been down since it was made, and took its map. With the latest directories back, that server refused, and every shard stopped.
`declare-lost` advised putting those directories back. In a second form, `drain` told the operator to erase such a server, after which it could not be declared lost.

**Cause.** A server with a mark that the log lacks puts every shard in doubt. `drain` did not look at that.

**Fix, of the second form.** `drain` and `add-server --replaces` refuse such a server. `a_server_that_was_given_up_serves_nothing_under_a_backup_until_its_heir_is_lost` checks the first. The message and the manual now give the way out.

**The shards still stop until then.** Each branch has an epoch that the other lacks, so the coordinators cannot tell which is the backup.
Excusing a server that took no write on its branch was not built: the others may have taken some there, and it may be the only one to tell.

Nor may a shard go on because both its servers have taken this map. On the other branch they may have been given up, with the refusing server as their heir, and they would then serve old blocks.
Only the refusing server's own map could show that no shard has moved, and only up to its last run. That needs a new message, and would still leave a wrong answer, where today there is a wait with a way out.

## The way out

So the wait is right, and what was wrong was the advice. We read every message as an operator would.

| where | it said | now |
|---|---|---|
| `server-awaited` | Start it on its own disk, where it was. Run `declare-lost 0` only if the disk is gone, which it was not. That command is also refused. | It tells this wait from that for an unheard server, gives both causes, and names the command with `--accept-data-loss`, for when every directory is the latest. |
| `other-history` | Erase nothing, and mount the right disks. | The same, and it points to that warning. |
| The server, as it exits | Put the coordinators' latest directories back, which they were on. | It adds this case. |

`status` asks the leader which servers are ahead, and only while some are awaited. Going by the servers that refuse the map would have needed no call, but one with a foreign disk refuses too, and must not be given up.

**Test.** stuck/server_that_took_a_backup_stops_all_shards.py had demanded service with no operator, which no safe rule can give. It now runs the command that `status` names, and demands every block and a healthy cluster. It fails with the old advice.
