# A backup that was cut short imported as whole

`gzip -dc` of a truncated archive, piped into `volume import`, made a volume that lacked 410 of 1,024 blocks, with exit 0. A raw image has no end
mark, and the import took the stream's end for the image's.

A pipe, a socket or a character device now needs `--size`, and is refused before anything is read or made. An export to a stream prints the figure.
Guessing was no cure: the importer gets just the bytes of a whole image of that size. For the same reason a file that was cut is still taken at its length, unless `--size` is given.

Test: `a_stream_needs_its_size_and_a_file_does_not`.

Cost: scripts that import from a pipe must add `--size`.

Tried against it: a file that is cut at a block's end is, byte for byte, the export of a smaller volume, and images of any length are valid. A mark inside would end the raw format,
and a note beside the file is lost by the same copy that cuts it. So only `--size` can tell. `a_file_that_was_cut_at_a_blocks_end_makes_no_volume` shows it, as an expected failure.

Found by: the review of 317d1f6.

Exports [now have a format](135-a-backup-proves-itself.md) that shows a cut.
