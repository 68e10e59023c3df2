# 212: `ONECOPY_CREDENTIAL` was passed over

**How it showed.** The variable named a read-only credential, and a write succeeded with the one in the cluster file.

**Cause.** The file's setting won in silence, and two pages of the manual disagreed on that.

**Fix.** If both name a credential, and the files differ, loading it fails and names both.

**Test.** `two_settings_that_name_different_credentials_are_refused`.

**What lost.** Letting the variable win. A program that sets a narrow credential in its `ClusterFile` would get a wider one from its environment.

**Cost.** A host that has both settings must drop one. That is an upgrade step.

Found by: the review of 317d1f6.
