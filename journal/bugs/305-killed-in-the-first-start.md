# A server that was killed in its first start refused its own store

**Shown by** a SIGKILL at each sync of a first start, and of the start that adds a disk tier.

**Cause.** The file was made with no label, and got one when the start wrote its heads. `identity.toml` already listed the start by then, so an
unlabelled store passed for that of a copy.

**Fix.** The file is made with its label.

**Test.** `a_new_store_has_its_label_from_the_moment_that_it_exists`.

**Tried against it.** None of 42 kills left a directory that is refused.

**Cost.** None. A directory that is already in that state holds no data, and can be deleted.

Found by: the review of 317d1f6.
