# A link that dropped large packets sometimes stalled calls

## How it showed

Every packet over 1,400 bytes to and from one server was dropped, under load. Normally its partners took over within 2 s. In 3 of 30 runs at 317d1f6 and
1 of 30 at 39ff383, calls waited until the link was mended. No answer was wrong.

## Cause

Those runs were not traced. In the simulator, a link between partners falls silent at its first block, and both propose. Hellos, probes and proposals still pass, so the sick server
counts its nodes as heard, and may win.

## Fix

A server whose nodes [echo no block](420-a-slow-link.md) waits 2 s longer than its partner, which outlasts an election.

## Tests

`a_server_that_drops_large_packets_does_not_win_after_an_election` fails without that wait, and the random plans draw the fault. Four runs with real processes, one of them with two servers, had no call over 2.7 s.

Found by: repeated runs of this fault with real processes.
