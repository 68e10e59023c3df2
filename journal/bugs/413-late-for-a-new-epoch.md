# 413: a node that was late to hear of a full restart failed its calls at once

**How it showed.** Everything restarted while a node was cut from the coordinators for 8 s. Over 80 writes failed as `Refused` with most of their 30 s left.

**Cause.** The servers turned away the node's old epoch with the same greeting as a revoked credential, and 2 s of those end every call. But this refusal passes by itself.

**Fix.** It has a greeting of its own. Calls wait, and name it as the cause at their deadline. The case then had no failed write.

**Test.** `a_node_that_is_late_to_hear_of_a_restart_of_everything_waits`.

**Cost.** A new greeting on the wire. A node that really is from another copy of the cluster fails at its deadline, and no longer after 2 s.

Found by: a separate check of the core, in the record of a random run.
