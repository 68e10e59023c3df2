/*
 * The storage manager.  A fork's sparse file says how long it is, and the
 * agent has its pages.  Space is placed before a file grows and freed after it
 * shrinks, so every block of a file has a place.  The patch checks the
 * tablespace's directory around every open, so an open file is the true one.
 */
#include "postgres.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "access/xlogutils.h"
#include "miscadmin.h"
#include "storage/bufmgr.h"
#include "storage/md.h"

#include "onecopy.h"

/* The file's first page, so that nothing takes the holes for data. */
static const PGIOAlignedBlock signpost = {.data = VOLUME_SIGNPOST};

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

/* Call it before a change, which then waits until no directory without this WAL fits the volume. */
static void
note_wal_end(void)
{
	onecopy_note_wal_end(agent, RecoveryInProgress() ? GetCurrentReplayRecPtr(NULL) : GetFlushRecPtr(NULL));
}

static void
write_buffer(SMgrRelation rel, ForkNumber fork, BlockNumber block, const void *bytes, int buffer)
{
	note_wal_end();
	WAIT_FOR(WAIT_WRITE, onecopy_write(agent, page_of(rel, fork, block), bytes, buffer));
}

static void
resize(int elevel, RelFileLocator at, ForkNumber fork, BlockNumber keep, BlockNumber size)
{
	note_wal_end();
	WAIT_FOR(WAIT_SPACE, check(elevel, onecopy_resize(agent, fork_at(at, fork), keep, size)));
}

static void
volume_open(SMgrRelation rel)
{
	uses_volume = true;
}

/* It looks first itself, so that a disk that hangs holds up only those who use it. */
static Failure
check_directory(Oid tablespace)
{
	while (!onecopy_directory_is_approved(agent, tablespace))
	{
		/*
		 * Unlike a call on an agent that is frozen, this wait can be cancelled.
		 * It serves no other interrupt: one may close the files that a
		 * truncation has just opened, and mdtruncate would then cut nothing.
		 */
		if (onecopy_lease_is_live(agent))
			return onecopy_check_directory(agent, tablespace);
		if (INTERRUPTS_CAN_BE_PROCESSED() && (QueryCancelPending || ProcDiePending))
			return "interrupted while waiting for the volume";
		pg_usleep(10000);
	}
	return NULL;
}

/* For those who free what lies past it.  An older copy may have been written over an open file. */
static BlockNumber
checked_nblocks(SMgrRelation rel, ForkNumber fork)
{
	BlockNumber size = mdnblocks(rel, fork);

	check(ERROR, check_directory(rel->smgr_rlocator.locator.spcOid));
	return size;
}

static BlockNumber
volume_nblocks(SMgrRelation rel, ForkNumber fork)
{
	BlockNumber size;

	if (!InRecovery)
		return mdnblocks(rel, fork);

	/* A power cut may have undone the file's last changes, but not the volume's. */
	size = checked_nblocks(rel, fork);
	check(ERROR, onecopy_recover(agent, fork_at(rel->smgr_rlocator.locator, fork), size));
	return size;
}

static void
volume_zeroextend(SMgrRelation rel, ForkNumber fork, BlockNumber first, int count, bool skip_fsync)
{
	BlockNumber old_size = checked_nblocks(rel, fork);

	if ((uint64) first + count >= InvalidBlockNumber)
		check(ERROR, "the relation has reached PostgreSQL's largest size");
	if (first + count <= old_size)
		return;
	resize(ERROR, rel->smgr_rlocator.locator, fork, old_size, first + count);

	/*
	 * A caller that skips the sync may count on later writes of these pages to
	 * ask for one, as CREATE DATABASE does.  Those never touch the file.
	 */
	if (old_size == 0)
		mdextend(rel, fork, 0, &signpost, false);
	mdsparseextend(rel, fork, first + count);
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
		resize(ERROR, rel->smgr_rlocator.locator, fork, size, size);
}

static void
volume_unlink(RelFileLocatorBackend at, ForkNumber fork, bool is_redo)
{
	Failure		failure = check_directory(at.locator.spcOid);

	Assert(fork != InvalidForkNumber);
	/* Another directory's files are not ours to remove.  The true one's stay, as after a crash. */
	check(is_redo ? ERROR : WARNING, failure);
	if (!failure)
		mdunlink(at, fork, is_redo);
	note_wal_end();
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
	WAIT_FOR(WAIT_SYNC, check(ERROR, onecopy_sync(agent)));
	mdimmedsync(rel, fork);
	/* No WAL has its size then, so no older copy of its directory may pass. */
	if (!XLogIsNeeded())
		check(ERROR, onecopy_checkpoint(agent));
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

static void
checkpoint(void)
{
	WAIT_FOR(WAIT_SYNC, check(ERROR, onecopy_checkpoint(agent)));
}

/* Nobody hears of a commit while a directory that lacks it fits the volume. */
static void
end_transaction(XLogRecPtr record_end)
{
	/* Only COMMIT and ROLLBACK PREPARED have no id, and they speak for another session. */
	bool		may_use_volume = uses_volume || !TransactionIdIsValid(GetTopTransactionIdIfAny());

	/* An asynchronous commit may be lost in any crash. */
	if (!may_use_volume || record_end > GetFlushRecPtr(NULL))
		return;
	onecopy_note_wal_end(agent, record_end);
	WAIT_FOR(WAIT_COMMIT, check(PANIC, onecopy_commit(agent)));
}

static void
drop_database(Oid tablespace, Oid database)
{
	note_wal_end();
	WAIT_FOR(WAIT_SPACE, check(WARNING, onecopy_drop_database(agent, tablespace, database)));
}

static bool
has_failed(void)
{
	return onecopy_is_gone(agent);
}

/* Does to the pages what recovery has done to the files. */
static void
reset_unlogged(const char *directory, RelFileNumber relation)
{
	RelFileLocator at = {.relNumber = relation};
	SMgrRelation rel;
	BlockNumber size;
	PGIOAlignedBlock page;

	if (sscanf(directory, "pg_tblspc/%u/%*[^/]/%u", &at.spcOid, &at.dbOid) != 2)
		return;
	rel = smgropen(at, INVALID_PROC_NUMBER);
	if (!SmgrIsOnVolume(rel))
		return;

	size = smgrnblocks(rel, INIT_FORKNUM);
	resize(ERROR, at, FSM_FORKNUM, 0, 0);
	resize(ERROR, at, VISIBILITYMAP_FORKNUM, 0, 0);
	resize(ERROR, at, MAIN_FORKNUM, 0, size);
	for (BlockNumber block = 0; block < size; block++)
	{
		smgrread(rel, INIT_FORKNUM, block, &page);
		smgrwrite(rel, MAIN_FORKNUM, block, &page, true);
	}
}

const VolumeSmgr onecopy_smgr = {
	.open = volume_open,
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
	.checkpoint = checkpoint,
	.end_transaction = end_transaction,
	.drop_database = drop_database,
	.reset_unlogged = reset_unlogged,
	.check_directory = check_directory,
	.has_failed = has_failed,
};
