# 1055: A rebuild waited 5 s for a frozen server

- **Found by.** `no_acknowledged_commit_is_lost_with_the_host`, whose takeover beside a frozen server took 11.3 s of the 10 allowed.
- **Cause.** A rebuild or a start first lists a few blocks. The listing dialled the frozen server, and read the map again only after that had timed out.
- **Fix.** The agent watches the map meanwhile, and starts another listing when a primary changes. Such a rebuild took 8.2 s, and now takes 5.2 s. With no fault it took 3.1 to 4.6 s on that busy machine.
- **Tried.** Timeouts that double from 0.5 s. A failover of just over 1.5 s would have cost 3.5 s.
- **Test.** The one that found it.
- **Cost.** None.

## Two more waits

The same test still took up to 8.5 s. Timers in the agent put all but about a second in its two attachments. Each waits a lease, and a server that has just come back gives the last holder 3 s to dial.

- A rebuild writes no page, so it no longer waits out the old host's lease. The start's own wait covers that.
- A rebuild notes its node's id, and the first start takes over from just that node without asking whether it lives.

Meanwhile 1043's fix added up to 3 s after a killed agent. One run of each on three cores, in seconds:

| the host is lost | before | with these two | and with 1043's fix |
|---|--:|--:|--:|
| as its directory is deleted | 4.1 | 2.5 | 4.6 |
| with a killed server | 6.1 | 4.4 | 5.1 |
| with a frozen server | 7.5 | 6.5 | 5.1 |
| again in recovery | 4.9 | 3.0 | 4.8 |
| but is only frozen | 7.4 | 5.4 | 5.4 |

The second change gains nothing in the middle column, as a server then gave no answer at all in those 3 s.
