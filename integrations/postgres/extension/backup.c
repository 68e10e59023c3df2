/* Gives a base backup the pages that a sparse file stands for. */
#include "postgres.h"

#include <sys/stat.h>

#include "miscadmin.h"
#include "storage/bufmgr.h"

#include "onecopy.h"

#define MOST_PAGES 32

static bool
is_unchanged(const struct stat *before, const struct stat *after)
{
	return before->st_nlink == after->st_nlink && before->st_size == after->st_size &&
		memcmp(&before->st_ctim, &after->st_ctim, sizeof(after->st_ctim)) == 0;
}

/* The file's own size is only a guess, as someone may have cut it. */
off_t
measure_segment(const VolumeSegment *segment, off_t of_file)
{
	PageId		first = page_of(segment->rel, segment->fork, segment->number * RELSEG_SIZE);
	int64		length;

	WAIT_FOR(WAIT_SPACE, length = onecopy_length(agent, first.fork, first.block + of_file / BLCKSZ));
	return Min(Max(length - first.block, 0), RELSEG_SIZE) * BLCKSZ;
}

/*
 * A backup locks no relation.  A file shrinks or goes before its pages do, so
 * if a read lost that race, the file shows it.  The backup then finds the file's
 * new end, as it would with pread(), and its recovery replays the change.
 */
ssize_t
read_segment(const VolumeSegment *segment, int fd, char *bytes, size_t length, off_t offset)
{
	PageId		first = page_of(segment->rel, segment->fork,
								segment->number * RELSEG_SIZE + offset / BLCKSZ);
	void	   *pages[MOST_PAGES];
	struct stat before = {0};
	struct stat now;
	Failure		failure = NULL;

	while (fstat(fd, &now) == 0)
	{
		off_t		size = now.st_nlink > 0 ? now.st_size : 0;
		int			count;

		if (size < offset + length)
			size = measure_segment(segment, size);
		count = Min(Min(Max(size - offset, 0), (off_t) length) / BLCKSZ, MOST_PAGES);
		now.st_size = size;
		if (is_unchanged(&before, &now))
			must_repeat(failure);
		CHECK_FOR_INTERRUPTS();
		for (int i = 0; i < count; i++)
			pages[i] = bytes + i * BLCKSZ;
		WAIT_FOR(WAIT_READ, failure = onecopy_read(agent, first, pages, count, BufferBlocks, is_interrupted));
		if (!failure)
			return count * BLCKSZ;
		before = now;
	}
	return -1;
}
