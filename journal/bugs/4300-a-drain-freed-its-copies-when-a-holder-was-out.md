# 4300: a drain freed its copies as soon as a holder was put out

**Found by** `callers_see_no_error_while_a_rotten_disk_fails_reads_and_its_partner_drains`, once, on a starved host.

**How it showed.** Server 1 was drained, and rightly kept its copies, as the disk of server 0 was suspect. Then server 0 was put out. Within three seconds server 1 erased them, and `drain --wait` said that its disk may be erased. One sound copy was left. No block was lost.

**Cause.** The primary tells the coordinators when the former holders may go, in `report_check`. It asked about its partner's disk and damage only while that was its mirror. Alone, it judged by its own disk. So the worse the partner's state, the sooner the copies went.

**Fix.** A primary that is alone releases nobody while its partner is suspect, or last said that its disk was in doubt. Nor does it release a drained server, whatever the partner's state. `drain --wait` names the missing mirror once it has waited for 30 s.

**Not chosen:** never to release while alone. A move that is called off for want of room leaves its newcomer as a former holder, and the second copy may need just that room. A drained server's room is of no use to any shard, so that one always waits.

**Test.** `it_keeps_it_when_that_holder_is_put_out_or_a_sound_one_is_after_a_drain`, in the simulator, freezes each holder in turn. It fails without the guard `AbsentHolderFreesNoCopy`.

**Cost.** A drain does not end while one of its shards has one copy. A primary of 0.6.0 still releases as before.
