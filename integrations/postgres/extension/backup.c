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
		off_t		left = now.st_nlink > 0 ? Max(now.st_size - offset, 0) : 0;
		int			count = Min(Min(left, (off_t) length) / BLCKSZ, MOST_PAGES);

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
