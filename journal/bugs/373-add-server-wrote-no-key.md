# 373: a repeated `add-server` could end with no key

**How it showed.** Ctrl-C came between the register and the key's file. Run again, the command exited 0 and said to hand out a file that did not exist.

**Cause.** It issued a credential only if the register had no usable one. The register is written first, so that every key can be revoked.

**Fix.** It also issues one if the key's file is missing and the cluster file does not list the server yet. A separate check of that showed the same gap when a drain is taken back, so it does too if the file's key is revoked.

**Test.** `an_addition_that_stopped_before_the_credentials_file_writes_one_when_run_again` failed before. `taking_a_drain_back_can_be_run_again_for_the_credential` has the second case.

**Cost.** The register keeps the serial whose key was never written.

**A gap.** If a drain is taken back after the old key's file was removed, the interrupted run leaves what a finished one does once its key has gone to its host.
The second run said only "already has server 2". It still issues nothing, as it cannot tell the two apart, but its refusal now names `credential issue server 2`, which mends it.
The second test has that case too, and failed before.

Found by: a separate check of the operator's tools, and the gap by a separate check of the fix.
