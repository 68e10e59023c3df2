# A read was not final after a late hand-back

## How it showed

In the simulator, a hand-back committed and nobody heard of it for a while. The old primary took the attempt for failed, served again, and ordered a write whose node
then died. The new primary lacked that write, and lent the version before to the node's successor. It then failed, the old primary took over, and the write landed.

## Cause

Behind its fence, a new primary lends every block whose last write on its own disk has surely committed. That version is final only if no in-sync disk holds a
later one. After a hand-over the old primary stays in sync, and it had been allowed to order again.

## Fix

A primary orders only under its mirror's lease. So a new primary that keeps a mirror, and has given it a lease since it yielded, lends nothing until its term is open.
By then the mirror has taken the term's mark, which one that is ahead cannot, or it has left the in-sync set.

## Test

`a_read_is_final_while_the_mirror_is_ahead_after_a_late_hand_back`, in the simulator.

## Tried against it

In 540 variants the news came 0.5 to 2.6 s late, the new primary was cut off, frozen or had a stalled disk, and it then crashed, stopped or lost power with its partner.
167 broke a promise with the guard off. With it on, no write landed late.

## Cost

After such a hand-back, reads wait for the fence as writes do, for a lease at most. An ordinary one is as before.

Found by: the review of 317d1f6.
