# `add-server` replaced a linked cluster file

It renamed a new file over the path that it was given. So a symbolic link became a file, the shared one lacked the server, and the mode came from the
caller's umask, which locked the service's user out.

`add-server`, the commands that change the coordinators, and `up` when it adds a token now follow links, and keep the mode, and the owner and group where the caller may.

Test: `a_cluster_file_that_is_changed_keeps_its_link_and_its_mode`.

Cost: the caller needs to write to the directory that the link leads to.

Found by: the review of 317d1f6.
