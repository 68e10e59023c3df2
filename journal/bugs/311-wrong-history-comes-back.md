# 311: a wrong history came back after its directory was moved aside

**How it showed.** A coordinator held another history than the rest. Each time that its directory was moved aside, as the manual said, it started on
that history again.

**Cause.** It took the move for an accident, and saved its map among the host's notes for its next start.

**Fix.** One that waits because histories have parted saves its map under a name that no start reads. If it had started from a saved map, it moves that into its directory
as soon as it meets the other history. So the history goes where the directory goes, and no map is erased.

**Test.** `a_wrong_history_goes_with_the_directory_that_is_moved_aside`.

**Cost.** If the true history's directory is deleted during that wait, its copy must be put back by hand. The error says where it is.

**Tried against it.** The first case was run again on real processes, and held.

Found by: the review of 317d1f6.
