/*
 * The storage manager.  The agent has a fork's pages and its length, which a
 * sparse file follows.  Space is placed before a file grows and freed after it
 * shrinks, so every block of a file has a place.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "miscadmin.h"
#include "storage/bufmgr.h"
#include "storage/md.h"
#include "utils/resowner.h"

#include "onecopy.h"

static Fork
fork_at(RelFileLocator at, ForkNumber fork)
{
	return (Fork) {at.spcOid, at.dbOid, at.relNumber, fork};
}

PageId
page_of(SMgrRelation rel, ForkNumber fork, BlockNumber block)
{
	return (PageId) {fork_at(rel->smgr_rlocator.locator, fork), block};
}

static void
write_buffer(SMgrRelation rel, ForkNumber fork, BlockNumber block, const void *bytes, int buffer)
{
	WAIT_FOR(WAIT_WRITE, onecopy_write(agent, page_of(rel, fork, block), bytes, buffer));
}

static void
resize(RelFileLocator at, ForkNumber fork, BlockNumber keep, BlockNumber size)
{
	WAIT_FOR(WAIT_SPACE, check(ERROR, onecopy_resize(agent, fork_at(at, fork), keep, size)));
}

static BlockNumber
volume_nblocks(SMgrRelation rel, ForkNumber fork)
{
	BlockNumber size = mdnblocks(rel, fork);

	WAIT_FOR(WAIT_SPACE, size = onecopy_length(agent, fork_at(rel->smgr_rlocator.locator, fork), size));
	return size;
}

static void
volume_zeroextend(SMgrRelation rel, ForkNumber fork, BlockNumber first, int count, bool skip_fsync)
{
	/* A file that is too long must not hide a growth.  The agent refuses one that is too short. */
	BlockNumber of_file = mdnblocks(rel, fork);
	BlockNumber on_volume = volume_nblocks(rel, fork);
	BlockNumber old_size = Min(of_file, on_volume);

	if ((uint64) first + count >= InvalidBlockNumber)
		check(ERROR, "the relation has reached PostgreSQL's largest size");
	if (first + count <= old_size)
		return;
	resize(rel->smgr_rlocator.locator, fork, old_size, first + count);
	PG_TRY();
	{
		mdsparseextend(rel, fork, first + count);
	}
	PG_CATCH();
	{
		/* A backup would miss pages that have no file. */
		resize(rel->smgr_rlocator.locator, fork, old_size, old_size);
		PG_RE_THROW();
	}
	PG_END_TRY();
}

static void
volume_extend(SMgrRelation rel, ForkNumber fork, BlockNumber block, const void *bytes, bool skip_fsync)
{
	volume_zeroextend(rel, fork, block, 1, skip_fsync);
	write_buffer(rel, fork, block, bytes, -1);
}

static void
volume_truncate(SMgrRelation rel, ForkNumber fork, BlockNumber old_size, BlockNumber size)
{
	mdtruncate(rel, fork, old_size, size);
	if (size < old_size)
		resize(rel->smgr_rlocator.locator, fork, size, size);
}

/* Whether a checkpoint could end from which recovery would replay WAL that exists already. */
static bool
may_checkpoint_earlier_wal(void)
{
	XLogRecPtr	completed;
	TimeLineID	timeline;

	GetOldestRestartPoint(&completed, &timeline);
	return RecoveryInProgress() || GetRedoRecPtr() != completed;
}

/*
 * Such a checkpoint may end without the dropped pages, and before their files go.  Without
 * full pages, recovery would then change pages that are too old.  So they are written first.
 */
void
drop_buffers(SMgrRelation *rels, int count)
{
	ResourceOwner owner = CurrentResourceOwner;
	ResourceOwner pins;
	SMgrRelation *shared;
	int			shared_count = 0;

	if (!XLogMayLackFullPages() || !may_checkpoint_earlier_wal())
		return;
	shared = palloc_array(SMgrRelation, count);
	for (int i = 0; i < count; i++)
		if (!SmgrIsTemp(rels[i]))
			shared[shared_count++] = rels[i];
	/* A transaction that ends can pin no buffer with its own. */
	CurrentResourceOwner = pins = ResourceOwnerCreate(NULL, "onecopy dropped pages");
	FlushRelationsAllBuffers(shared, shared_count);
	CurrentResourceOwner = owner;
	ResourceOwnerDelete(pins);
	pfree(shared);
}

static void
volume_unlink(RelFileLocatorBackend at, ForkNumber fork, bool is_redo)
{
	Assert(fork != InvalidForkNumber);
	mdunlink(at, fork, is_redo);
	WAIT_FOR(WAIT_SPACE, onecopy_unlink(agent, fork_at(at.locator, fork)));
}

static void
volume_readv(SMgrRelation rel, ForkNumber fork, BlockNumber first, void **pages, BlockNumber count)
{
	do
		begin_wait(WAIT_READ);
	while (must_repeat(onecopy_read(agent, page_of(rel, fork, first), pages, count, BufferBlocks, is_interrupted)));
}

static void
volume_writev(SMgrRelation rel, ForkNumber fork, BlockNumber first, const void **pages,
			  BlockNumber count, bool skip_fsync)
{
	for (BlockNumber i = 0; i < count; i++)
		write_buffer(rel, fork, first + i, pages[i], -1);
}

static void
volume_immedsync(SMgrRelation rel, ForkNumber fork)
{
	/* A checkpoint has passed its WAL, and may have missed its size. */
	VolumeSaveFiles(true);
}

/* The pages wait at their servers, as here they could be second copies. */
static bool
volume_prefetch(SMgrRelation rel, ForkNumber fork, BlockNumber first, int count)
{
	onecopy_prefetch(agent, page_of(rel, fork, first), count);
	return true;
}

/* Every write is on its way already. */
static void
volume_writeback(SMgrRelation rel, ForkNumber fork, BlockNumber first, BlockNumber count)
{
}

static void
claim_buffer(SMgrRelation rel, ForkNumber fork, BlockNumber block, int buffer)
{
	WAIT_FOR(WAIT_WRITE, onecopy_claim(agent, page_of(rel, fork, block), buffer));
}

static void
evict_buffer(int buffer, BlockNumber block, bool from_ring)
{
	Page		page = BufferGetPage(buffer + 1);

	if (!onecopy_forget(agent, buffer))
		return;
	/* A write puts the checksum in a copy, so the buffer's own may be old. */
	PageSetChecksumInplace(page, block);
	onecopy_evict(agent, buffer, page, from_ring);
}

static void
forget_buffer(int buffer)
{
	onecopy_forget(agent, buffer);
}

const VolumeSmgr onecopy_smgr = {
	.unlink = volume_unlink,
	.extend = volume_extend,
	.zeroextend = volume_zeroextend,
	.prefetch = volume_prefetch,
	.readv = volume_readv,
	.writev = volume_writev,
	.writeback = volume_writeback,
	.nblocks = volume_nblocks,
	.truncate = volume_truncate,
	.immedsync = volume_immedsync,
	.write_buffer = write_buffer,
	.claim_buffer = claim_buffer,
	.evict_buffer = evict_buffer,
	.forget_buffer = forget_buffer,
	.begin_read = begin_read,
};
