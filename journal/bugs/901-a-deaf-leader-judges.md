# 901: A deaf leader judged against the sound servers

- **Found by** an independent review of 0.4.0, case failover/deaf_leaders_server_takes_shards_that_it_cannot_serve.py.
- **How it showed.** The server on the leader's host took shards that it could not serve.
- **Cause.** The leader gave verdicts with no proof that anyone else heard it.
- **Fix.** It judges only once a majority has answered it since the dispute began, and since the far end fell silent.
- **Test.** `a_leader_judges_only_once_a_majority_has_heard_it_since_the_dispute_began`.
- **Cost, and what is left.** One more connection from each coordinator to each other, with five requests a second. On slow links a verdict waits for their round trips. The simulator's model of the leader lacks this rule.
