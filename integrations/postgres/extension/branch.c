/*
 * Begins a new timeline when the volume has gone back.  Archives, standbys and backups may
 * have WAL of the history that was abandoned, and tell two histories apart only by timelines.
 * Logical replication does not even do that.  The agent invalidates the slots, and this stops
 * the subscriptions.
 */
#include "postgres.h"

#include <unistd.h>

#include "access/timeline.h"
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "access/xlogarchive.h"
#include "access/xlogrecovery.h"
#include "catalog/pg_subscription_d.h"
#include "catalog/pg_tablespace_d.h"
#include "miscadmin.h"
#include "replication/walreceiver.h"
#include "storage/fd.h"
#include "utils/guc.h"
#include "utils/relmapper.h"

#include "onecopy.h"

#define WORKERS "max_logical_replication_workers"

static char *own_restore_command;

/* It counts only in the startup process, and no reload undoes it. */
static void
override(const char *name, const char *value)
{
	SetConfigOption(name, value, PGC_POSTMASTER, PGC_S_OVERRIDE);
}

TimeLineID
demand_branch(void)
{
	Branch		branch = onecopy_branch(agent);

	if (branch.parent == 0)
		return 0;
	/* The archive would bring the abandoned WAL back. */
	own_restore_command = pstrdup(recoveryRestoreCommand);
	override("restore_command", "");
	override("recovery_end_command", "");
	override("recovery_min_apply_delay", "0");
	/* `pg_ctl start` then waits until it takes writes. */
	override("hot_standby", "off");
	recoveryTarget = RECOVERY_TARGET_UNSET;
	return branch.parent;
}

/*
 * PostgreSQL takes the first timeline that has no history, and standbys and recoveries
 * expect one for each number below.  So those that may have been used get a stand-in.
 * Gives the one that it would then take.
 */
static TimeLineID
pass_used_timelines(TimeLineID parent, TimeLineID least, XLogRecPtr end)
{
	for (TimeLineID timeline = parent + 1;; timeline++)
	{
		char		name[MAXFNAMELEN];
		char		path[MAXPGPATH];
		bool		is_archived;

		TLHistoryFileName(name, timeline);
		TLHistoryFilePath(path, timeline);
		if (access(path, F_OK) == 0)
			continue;
		if (VolumeOnlyBranches)
			override("restore_command", own_restore_command);
		is_archived = RestoreArchivedFile(path, name, "RECOVERYHISTORY", 0, false);
		if (VolumeOnlyBranches)
			override("restore_command", "");
		if (is_archived)
		{
			KeepFileRestoredFromArchive(path, name);
			XLogArchiveForceDone(name);
		}
		else if (timeline < least)
			writeTimeLineHistory(timeline, parent, end, STAND_IN);
		else
			return timeline;
	}
}

/* Only the cluster knows what histories that were undone, and other copies, have used. */
static void
claim_timeline(TimeLineID parent, TimeLineID wanted, XLogRecPtr end)
{
	for (;;)
	{
		TimeLineID	used;

		WAIT_FOR(WAIT_SYNC, used = onecopy_claim_timeline(agent, wanted));
		if (used < wanted)
			return;
		wanted = pass_used_timelines(parent, used + 1, end);
	}
}

/* No catalog can be read yet, so rows that were deleted count too. */
static bool
may_have_subscriptions(void)
{
	RelFileLocator catalog = {GLOBALTABLESPACE_OID, InvalidOid,
	RelationMapOidToFilenumberForDatabase("global", SubscriptionRelationId)};

	return smgrnblocks(smgropen(catalog, INVALID_PROC_NUMBER), MAIN_FORKNUM) > 0;
}

bool
bars_subscriptions(void)
{
	const char *workers = altered_setting(WORKERS);

	return workers && strcmp(workers, "0") == 0;
}

static void
stop_subscriptions(void)
{
	if (!bars_subscriptions())
		append_setting(PG_AUTOCONF_FILENAME, WORKERS, "0");
	ereport(WARNING,
			errmsg("onecopy: subscriptions are off, as their publishers would not send again what the volume has lost"),
			errhint("Copy their tables anew. Then run ALTER SYSTEM RESET " WORKERS ", and restart."));
}

/*
 * A standby that got more WAL from a server has caught up with a history that others share.  WAL from
 * an archive does not count, as that lacks the end of what consumers have had.  The next save stores this.
 */
void
waive_branch_if_caught_up(void)
{
	Branch		branch = onecopy_branch(agent);
	XLogRecPtr	senders_end;

	if (branch.parent == 0 || !IsUnderPostmaster)
		return;
	SpinLockAcquire(&WalRcv->mutex);
	senders_end = WalRcv->latestWalEnd;
	SpinLockRelease(&WalRcv->mutex);
	if (senders_end > branch.end && GetXLogReplayRecPtr(NULL) > branch.end)
		onecopy_waive_branch(agent);
}

/* All of this is stored before the new timeline counts, and may be repeated until then. */
void
prepare_branch(TimeLineID parent, TimeLineID last, XLogRecPtr end)
{
	Branch		branch;
	char		segment[MAXFNAMELEN];

	waive_branch_if_caught_up();
	branch = onecopy_branch(agent);
	if (branch.least != 0)
		mark_due_files();

	/*
	 * It passes no number that PostgreSQL would take: pg_receivewal fetches no stand-in, and a
	 * recovery from its files would end at the gap with no error.
	 */
	if (branch.parent == 0)
	{
		WAIT_FOR(WAIT_SYNC, onecopy_claim_timeline(agent, findNewestTimeLine(parent) + 1));
		return;
	}
	ereport(LOG, errmsg("onecopy: the volume has gone back to %X/%X, or is a copy, so a new timeline begins",
						LSN_FORMAT_ARGS(end)));
	if (may_have_subscriptions())
		stop_subscriptions();
	claim_timeline(parent, pass_used_timelines(parent, branch.least, end), end);

	/* An earlier branch may have archived it as partial.  The new timeline starts with a copy. */
	XLogFileName(segment, last, end / wal_segment_size, wal_segment_size);
	if (XLogArchivingActive() && end % wal_segment_size != 0)
		XLogArchiveForceDone(segment);
	VolumeSaveFiles(false);
}
