# 1692: `/readyz` blamed a hand-over for the coordinators' absence

- **Found by.** Following the manual's page on failures, with two of three coordinators stopped.
- **How it showed.** A server answered 503, rightly, but with "it is taking shards over or handing them back".
- **Cause.** A primary that waits for its lease has the same duty as one in a hand-over, and that duty had one reason.
- **Fix.** A server that has not heard the coordinators for 2 s says so.
- **Test.** `a_server_that_has_lost_the_coordinators_gives_that_as_its_reason`, in `tests/monitoring`.
