# 845: `.dump` exited 0 with rows missing

**How it showed.** A renamed shell did so.

**Cause.** The shell was known by its file's name.

**Fix.** It is known by a function that it registers, and exits with status 1 if an error has ended a connection or refused a dump.

**Cost.** A dump stops at the first damaged block.

**Test.** `so_does_one_in_a_shell_of_another_name`.

Found by an independent review of 0.4.0, whose case is listed under this number.
