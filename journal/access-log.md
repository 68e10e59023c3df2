# Who did what

In a trial of 0.5.0, a volume was made, exported and deleted with an administrator's credential, and no log named either. The aim was a line for each
command, opening and refusal, that a name cannot forge and a caller cannot flood. [docs/security.md](../docs/security.md#who-did-what) has the result.

## Who writes it

| option | verdict |
|---|---|
| The command line | Not built. Whoever has a credential can use another program. |
| An entry in the coordinators' replicated log | Not built. It would survive a crash, but every refusal would cost a flush on three disks, which is a flood of its own. It is also a new stored format, and knows nothing of reads. |
| Each process, on standard error | Chosen. Hosts already collect that. A line is written after its order commits, so a leader that is killed in between leaves none. The tool then asks the next leader, which finds the receipt and writes one. |

A new call or order must not slip past. So one `match` gives both its right and its line, and Clippy forbids a wildcard there. Within minutes it stopped the
build twice, for rollbacks and for clones. The second mattered: a clone shows a snapshot to whoever has a credential for its new name, so it is an administrator's.

## What an opening is

A node opens a volume by reading the list of all volumes, so no process hears which. A new message for that would be sent only by honest nodes. So a server logs a
node's first request for each volume. A request compares its link and volume with the last request's, and otherwise makes two lookups in small tables. It takes no lock
and allocates nothing after the first. We did not time that. The lanes share a set of the last minute's lines, or a node would get one for each lane.

The library refuses a volume that its credential does not name before it sends anything, which left the commonest refusal with no line. It now tells the coordinators.

## Floods

| option | verdict |
|---|---|
| One line a second for the process, as its other complaints have | One caller would push out all the rest. |
| A budget for each credential, and a count of what was dropped | A thief could spend their own budget on refusals, and then export unseen. |
| Make the caller wait for its budget | It loses nothing, but a lane cannot wait, and the log would set the pace of commands. |
| A budget for each credential and kind of event. Lines past it are held, and equal ones merge | Chosen. To hide a volume's name, a caller must first use 4,096 other pairs of volume and host, or give so many different orders. |

In the unit test 100,000 refusals of different names take 165 lines, whose counts add up. Held lines also wait for a log that nobody reads, and take only half of its queue.

A name cannot forge a line of JSON. But the ordinary log shows nodes' labels and peers' reasons, and a line break in one of those could have begun a line with `{`.
So every message of a service is now made one line where it enters the queue.

## By the manual's own text

A cluster that `init` had laid out ran on three network namespaces, at 701cbfb8. A watcher, an operator and a read-only node each gave 27 commands, and got what the table of roles says. For the first and the last, 11 of those only named a volume that they had not been allowed to make.
The log named each order, opening and refusal, and showed [1691](bugs/1691-the-access-log-garbled-a-ram-limit.md).

The authority was then changed under `bench` and an NBD gateway, with no wrong answer, no failed call and no wait over 0.2 s. But `bench` could not delete its volume at the end:
only servers, coordinators and nodes follow their credential's file, and a command may keep the one that it began with. The manual now says so. A thread for that in every command was not built.
