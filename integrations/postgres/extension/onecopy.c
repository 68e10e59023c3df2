/* Settings, the agent's start and stop, the lease, and onecopy_stats. */
#include "postgres.h"

#include "access/xact.h"
#include "executor/executor.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "storage/ipc.h"
#include "utils/builtins.h"
#include "utils/guc.h"

#include "onecopy.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(onecopy_stats);

Agent	   *agent;
bool		uses_volume;

static char *cluster;
static char *volume;
static shmem_startup_hook_type next_shmem_startup;
static ExecutorRun_hook_type next_run_query;

void
check(int elevel, Failure failure)
{
	if (failure)
		ereport(elevel, errcode(ERRCODE_IO_ERROR), errmsg("onecopy: %s", failure));
}

static void
stop_agent(int code, Datum arg)
{
	onecopy_stop(&agent);
}

static Failure
try_start(const char *program, bool *is_refused)
{
	return onecopy_start(&agent, program, cluster, volume, NBuffers, ShutdownIsPending, is_refused);
}

/* Nobody is there to start it again, so this outlasts any fault of storage. */
static Failure
restart(const char *program)
{
	bool		is_refused = false;
	Failure		failure;

	while ((failure = try_start(program, &is_refused)) && !is_refused && !ShutdownIsPending())
	{
		ereport(LOG, errmsg("onecopy: %s; trying again", failure));
		pg_usleep(1000000);
	}
	return failure;
}

/* Runs in the postmaster, at its start and again after each crash. */
static void
start_agent(void)
{
	static bool has_run;
	char		program[MAXPGPATH];
	bool		is_refused;

	if (next_shmem_startup)
		next_shmem_startup();
	join_path_components(program, my_exec_path, "../onecopy-postgres-agent");
	canonicalize_path(program);
	check(FATAL, has_run ? restart(program) : try_start(program, &is_refused));
	has_run = true;
	on_shmem_exit(stop_agent, 0);
}

/*
 * Shared buffers are current while the lease is.  So a read that was asked for
 * before this returns is current, and so is a commit that was made before.
 */
static void
await_lease(void)
{
	while (uses_volume && !onecopy_lease_is_live(agent))
	{
		CHECK_FOR_INTERRUPTS();
		pg_usleep(10000);
	}
}

/* Runs for each snapshot, and as a relation is opened, which may be the first on the volume. */
void
begin_read(Oid tablespace)
{
	/* Whether the last read that was free to wait has seen a live lease. */
	static bool has_waited;

	if (onecopy_lease_is_live(agent))
	{
		has_waited = true;
		return;
	}

	/*
	 * A serializable check or a TOAST fetch comes here under an LWLock, where a wait cannot
	 * be cancelled and holds up others.  So it waits only if its statement has not.
	 */
	if (INTERRUPTS_CAN_BE_PROCESSED())
		has_waited = false;
	else if (has_waited)
		return;
	if ((uses_volume && INTERRUPTS_CAN_BE_PROCESSED()) ||
		(OidIsValid(tablespace) && TablespaceIsOnVolume(tablespace)))
	{
		uses_volume = true;
		await_lease();
		has_waited = true;
	}
}

/* A cursor goes on with no new snapshot, and may read what none covers, such as a sequence. */
static void
run_query(QueryDesc *query, ScanDirection direction, uint64 count, bool execute_once)
{
	begin_read(InvalidOid);
	next_run_query(query, direction, count, execute_once);
}

static void
transaction_event(XactEvent event, void *arg)
{
	if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_PREPARE)
		await_lease();
}

void
_PG_init(void)
{
	if (!process_shared_preload_libraries_in_progress)
		ereport(ERROR, errmsg("onecopy must be in \"shared_preload_libraries\""));
	if (IsBinaryUpgrade)
		ereport(FATAL,
				errmsg("pg_upgrade would miss the pages that are on the onecopy volume"),
				errhint("Use pg_dumpall or logical replication."));

	DefineCustomStringVariable("onecopy.cluster", "The path of the cluster file.", NULL,
							   &cluster, "", PGC_POSTMASTER, GUC_SUPERUSER_ONLY,
							   NULL, NULL, NULL);
	DefineCustomStringVariable("onecopy.volume", "The name of the volume.", NULL,
							   &volume, "", PGC_POSTMASTER, 0, NULL, NULL, NULL);
	MarkGUCPrefixReserved("onecopy");

	RegisterVolumeSmgr(&onecopy_smgr);
	read_volume_segment = read_segment;
	RegisterXactCallback(transaction_event, NULL);
	next_shmem_startup = shmem_startup_hook;
	shmem_startup_hook = start_agent;
	next_run_query = ExecutorRun_hook ? ExecutorRun_hook : standard_ExecutorRun;
	ExecutorRun_hook = run_query;
}

Datum
onecopy_stats(PG_FUNCTION_ARGS)
{
	ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;
	const char *name;
	uint64		value;

	InitMaterializedSRF(fcinfo, 0);
	for (uint32 row = 0; (name = onecopy_counter(agent, row, &value)); row++)
		tuplestore_putvalues(result->setResult, result->setDesc,
							 (Datum[]) {CStringGetTextDatum(name), UInt64GetDatum(value)},
							 (bool[]) {false, false});
	return (Datum) 0;
}
