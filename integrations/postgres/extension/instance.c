/* The agent's start and stop, and the hooks that keep the skeleton on the volume. */
#include "postgres.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/pg_control.h"
#include "miscadmin.h"
#include "pgstat.h"
#include "postmaster/walsummarizer.h"
#include "replication/slot.h"
#include "storage/bufmgr.h"
#include "storage/ipc.h"
#include "utils/guc.h"

#include "onecopy.h"

StaticAssertDecl(offsetof(ControlFileData, xlog_seg_size) == 228, "a conversion reads it from there");
StaticAssertDecl(offsetof(ControlFileData, state) == 16 && offsetof(ControlFileData, checkPointCopy.redo) == 40 &&
				 offsetof(ControlFileData, checkPointCopy.ThisTimeLineID) == 48 &&
				 offsetof(ControlFileData, minRecoveryPointTLI) == 144,
				 "the agent reads them from there");
StaticAssertDecl(offsetof(ControlFileData, crc) == 288, "a new identity writes it there");
StaticAssertDecl(offsetof(ReplicationSlotPersistentData, database) == 64 &&
				 offsetof(ReplicationSlotPersistentData, restart_lsn) == 80 &&
				 offsetof(ReplicationSlotPersistentData, invalidated) == 88 && RS_INVAL_WAL_LEVEL == 3 &&
				 offsetof(ReplicationSlotPersistentData, confirmed_flush) == 96,
				 "the agent reads them from there");

/* Of the postmaster, and in no header. */
extern bool redirection_done;

static Bytes
bytes_of(const char *text)
{
	return (Bytes) {text, strlen(text)};
}

static void
stop_agent(int code, Datum had_collector)
{
	/* The first agent is started before the logging collector, and does not write to it. */
	if (redirection_done && !DatumGetBool(had_collector))
		check(LOG, onecopy_last_words(agent));
	onecopy_stop(&agent);
}

static Failure
try_start(bool is_restart, bool *is_refused)
{
	char		program[MAXPGPATH];
	Retention	retention = {
		.archives = XLogArchiveMode != ARCHIVE_MODE_OFF,
		.summarizes = summarize_wal,
		.is_read_only = DefaultXactReadOnly,
		.least = (uint64) wal_keep_size_mb << 20,
		.most_for_slots = max_slot_wal_keep_size_mb < 0 ? PG_UINT64_MAX : (uint64) max_slot_wal_keep_size_mb << 20,
		.most_recycled = (uint64) max_wal_size_mb << 20,
		.buffers = (uint64) NBuffers * BLCKSZ,
	};

	/* Relations that skip the WAL would have no size after a crash. */
	if (wal_level == WAL_LEVEL_MINIMAL)
		return "set wal_level to replica or logical";
	join_path_components(program, my_exec_path, "../onecopy-postgres-agent");
	canonicalize_path(program);
	return onecopy_start(&agent, program, cluster_path(), volume_name(), NBuffers, is_restart,
						 &retention, ShutdownIsPending, is_refused);
}

static void
start_first(void)
{
	char	   *settings = read_settings();
	bool		is_refused;

	check(FATAL, try_start(false, &is_refused));

	/* An old directory has just been given the volume's settings, too late for this process. */
	if (strcmp(settings, read_settings()) != 0)
	{
		onecopy_stop(&agent);
		VolumeRepeatCommand();
	}
}

/* Nobody is there to start it again, so this outlasts any fault of storage. */
static void
start_after_crash(void)
{
	bool		is_refused = false;
	Failure		failure;

	while ((failure = try_start(true, &is_refused)) && !is_refused && !ShutdownIsPending())
	{
		ereport(LOG, errmsg("onecopy: %s; trying again", failure));
		pg_usleep(1000000);
	}
	check(FATAL, failure);
}

static void
start(void)
{
	static bool has_run;

	if (has_run)
		start_after_crash();
	else
		start_first();
	has_run = true;
	on_shmem_exit(stop_agent, BoolGetDatum(redirection_done));
}

static bool
has_failed(void)
{
	return onecopy_is_gone(agent);
}

static void
save_control(const void *control, size_t size)
{
	WAIT_FOR(WAIT_SYNC, check(PANIC, onecopy_save_control(agent, control, size)));
}

static void
save_files(bool with_relations)
{
	waive_branch_if_caught_up();
	if (with_relations)
	{
		instr_time	started = pgstat_prepare_io_time(track_io_timing);

		WAIT_FOR(WAIT_SYNC, check(ERROR, onecopy_sync(agent)));
		pgstat_count_io_op_time(IOOBJECT_RELATION, IOCONTEXT_NORMAL, IOOP_FSYNC, started, 1);
	}
	WAIT_FOR(WAIT_SYNC, check(PANIC, onecopy_save_files(agent, with_relations ? SCOPE_ALL : SCOPE_FILES)));
}

static void
save_slots(void)
{
	WAIT_FOR(WAIT_SYNC, check(PANIC, onecopy_save_files(agent, SCOPE_SLOTS)));
}

/* The postmaster also changes files while it has no agent. */
static void
begin_change(const char *path)
{
	if (agent)
		onecopy_begin_change(agent, bytes_of(path));
}

static void
end_change(const char *path, PathChange change)
{
	if (agent)
		onecopy_end_change(agent, bytes_of(path), change);
}

static void
check_part(const char *path, int part, const void *bytes, size_t size)
{
	onecopy_check_part(agent, bytes_of(path), part, (Bytes) {bytes, size});
}

static ssize_t
write_page(const char *path, int fd, const void *bytes, size_t size, off_t offset)
{
	PGAlignedBlock copy;

	/* Others set bits in the page while it is written, and its checksum must be the file's. */
	memcpy(copy.data, bytes, size);
	errno = onecopy_write_page(agent, bytes_of(path), fd, (Bytes) {copy.data, size}, offset);
	return errno ? -1 : size;
}

static void
report_overwritten(const char *path)
{
	onecopy_report_overwritten(agent, bytes_of(path));
}

static void
drop_database(Oid tablespace, Oid database)
{
	WAIT_FOR(WAIT_SPACE, check(WARNING, onecopy_drop_database(agent, tablespace, database)));
}

const VolumeInstance onecopy_instance = {
	.start = start,
	.has_failed = has_failed,
	.had_wal = had_wal,
	.continues_wal = continues_wal,
	.hurry_wal = hurry_wal,
	.follow_wal = follow_wal,
	.found_wal = found_wal,
	.seal_wal = seal_wal,
	.sync_wal = sync_wal,
	.await_wal = await_wal,
	.show_replayed = show_replayed,
	.end_transaction = end_transaction,
	.save_control = save_control,
	.save_files = save_files,
	.save_slots = save_slots,
	.begin_change = begin_change,
	.end_change = end_change,
	.write_page = write_page,
	.check_part = check_part,
	.only_keeps_wal = only_keeps_wal,
	.fetch_wal = fetch_wal,
	.wal_agrees = wal_agrees,
	.first_lost_wal = first_lost_wal,
	.report_overwritten = report_overwritten,
	.demand_branch = demand_branch,
	.prepare_branch = prepare_branch,
	.put_off = put_off,
	.is_put_off = is_put_off,
	.note_archived = note_archived,
	.bars_subscriptions = bars_subscriptions,
	.drop_buffers = drop_buffers,
	.end_recovery = drop_deleted_orphans,
	.drop_database = drop_database,
};
