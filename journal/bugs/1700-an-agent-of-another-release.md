# 1700: PostgreSQL's agent joined a postmaster of another release

- **Found by** following the changelog's steps for PostgreSQL, and then reading why the log said `there is no channel to PostgreSQL`.
- **How it showed.** An instance's files were replaced while it ran, and it then crashed. With 32 MB of `shared_buffers`, 0.5.0's postmaster logged that line every second. With 9 GB it waited and logged nothing, and so did 0.6.0's under 0.5.0's files.
  The postmaster lived on, so no supervisor would restart it. No data was lost in any of the three.
- **Cause.** A postmaster keeps its extension, but starts the installed agent anew after a crash. The agent checked only that their shared memory was large enough, and that has a byte for each buffer. It then waited for a letter in the wrong place.
  Had two releases' layouts differed less, it would have misread letters.
- **Fix.** The extension names its release, and the agent refuses another, or none. The postmaster then ends, and the log says why. 0.5.0's agent refuses the new argument, and the postmaster logs that every second until it is restarted.
- **Test.** `an_instance_that_crashes_under_another_releases_files_ends_and_says_why`. The three cases were also repeated with a real build of 5f34b55b.
- **Not chosen.** The postmaster could keep its first agent's file open, and so recover by itself. That would not help a running 0.5.0, and the agent would lose its name in `ps`.
