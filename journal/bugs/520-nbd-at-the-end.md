# The NBD gateway failed writes as it stopped

**How it showed.** At `SIGTERM`, writes in flight got `EIO`. After a `SIGKILL` they got no answer, and a client that reconnects sent them again.

**Cause.** Closing the node fails what is outstanding, and the connections passed that on.

**Fix.** A gateway that is stopping answers nothing more, so it no longer sends `ESHUTDOWN` either.

**Test.** `a_gateway_that_is_stopped_fails_no_write`, in `tests/nbd.rs`.

**Left.** A client that sends `NBD_CMD_DISC` and closes without waiting loses its unanswered writes, though NBD has the server handle them. They may still lie
unread in a socket while the client reads and writes through another gateway, which cannot know of them. Carrying them out then would undo an acknowledged
write, or change what was read. So both promises cannot hold, and the gateway keeps the one that protects answered requests.

**Tried.** A trial gateway did not tie its queue to the socket, and read on after a reply had failed. It dropped none of the 100 writes that the known issue's script checks, where today's drops 95.
But when it was frozen while a client wrote, sent `DISC` and closed, it overwrote another node's later acknowledged write in 5 of 5 tries, and today's in none. So it was not kept.
A condition cannot help, as the gateway learns no version from before the close. Nor can asking the other gateways first, as a frozen one does not answer.

Found by: a script that compared the gateway with NBD's specification.

## Closed with `--exclusive`

Every request for an attached volume comes through one gateway, and a takeover fences that. So it can keep both promises. A connection whose client said `DISC` and hung up goes on until its writes have ended.
Every other connection, after it has read requests and before it starts them, looks whether another's client has hung up, and waits for that one. A stop waits too.

**Tests.** `an_exclusive_gateway_carries_out_writes_before_disc_ahead_of_later_requests` and the one after it.

**What lost,** on paper. Finishing the writes of every client that hangs up would let a killed one keep its place through an outage, which is [888](888-hung-up-connections.md).

**Cost.** Three more descriptors for a connection, and one `poll` for each batch of requests if there are several connections. That was not timed. A parting write to a shard that is out holds up all of the gateway's requests.

**A failure by chance.** The first of those tests failed once while it shared a process with others. It hung up by closing its socket. A child that another test has just forked shares that socket until its `exec`,
so the gateway could see the hang-ups late, or in the other order. That was found by reading. The test now shuts the socket down, which no copy delays, and demands the same.
