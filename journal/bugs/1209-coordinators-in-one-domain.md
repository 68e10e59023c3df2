# 1209: one site had the coordinators' majority, and nothing said so

**Found by** setting a cluster up on two sites, as a new user would.

**How it showed.** `init` put two of three coordinators in `east`, as it must with two domains. `status` said healthy. When `east` was shut down, every read waited, though `west` had a copy of each block.

**Cause.** Only the manual knew of the rule. Coordinators have no domain in the cluster file.

**Fix.** A coordinator counts as in the domain of the servers on its host, and `init` and `status` warn of a domain that the majority needs.
A key of its own for each coordinator would have been exact, but no existing file has one, and older releases would refuse it. So a coordinator on a host with no server counts as apart from all.

**Tests.** `two_sites_get_a_warning_unless_a_coordinator_is_outside_both`, and `status_silent_on_coordinators_in_one_domain.py`.
