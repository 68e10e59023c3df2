# 538: a second detach said that the engine was superseded

**How it showed.** `detach` on an engine that had detached gave `Superseded`, though no other engine had come.

**Cause.** It asked the coordinators again, who refuse to end any attachment but the volume's current one.

**Fix.** An engine and its clones forget the attachment once it has ended, and a further call succeeds without asking.

**Test.** `a_second_detach_succeeds_and_leaves_a_later_engine_alone` failed before.

**Cost.** None.

Found by: a separate check of the clients.
