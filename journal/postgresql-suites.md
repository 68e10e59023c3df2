# PostgreSQL's own suites in CI

CI ran only the regression suite. The others had been run once, by a script, and had shown 861 and 867.

**How they run.** A Perl module wraps `start`, so the files stay PostgreSQL's own. Each file is a test with a cluster of its own.
A file that starts a node twice also runs with the directory lost in between. The node still stops as the file says:
many files count on a clean stop to bring the standbys up to date, so a kill there would fail now and then for no fault.

**What they showed.** Three files of `pg_verifybackup` failed, as a backup with `-X fetch` read its WAL from the last relation.
That was fixed meanwhile, beside 543. Every other failure was a documented difference, and `tests/postgres/suites/files.rs` lists them.

**Cost.** With the tests' usual cluster, of three servers with up to three lanes, a file with two nodes took about 20 s of one core.
With two servers of one lane it takes 12 s. Most of that is the copy of each node onto its volume.

**Limits that were put back.** Two tests of `waits.rs` allow 2 s and 3 s again, where they had come to allow 90 and 60, and have cores of their own.
`lost_hosts` now asserts that the rebuild and the start together take under 10 s. It and `conversions` already met a killed postmaster's orphans again.

**Left.** 027_stream_regress would check a standby's replay of the whole regression suite. Three files need injection points.
The files that copy a stopped node could use an export of its volume.
