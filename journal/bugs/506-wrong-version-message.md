# A line of source in an error

The message for a caller of another release held a `use` line that an edit had put inside its string. It is gone. `--version` still said 0.2.0, though the formats and the wire had changed. It says 0.3.0, and `tests/stored` has clusters of that version.

Test: `another_release_is_told_what_to_do_in_one_line`.

Found by: the review of 317d1f6.
