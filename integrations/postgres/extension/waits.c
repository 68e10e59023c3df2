/* The names of the waits for the volume, what ends them early, and the wait for the lease. */
#include "postgres.h"

#include "access/parallel.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "access/xlogutils.h"
#include "catalog/namespace.h"
#include "executor/executor.h"
#include "libpq/libpq.h"
#include "miscadmin.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "tcop/utility.h"
#include "utils/guc.h"

#include "onecopy.h"

static const char *const wait_names[] = {
	[WAIT_READ] = "OnecopyRead",
	[WAIT_WRITE] = "OnecopyWrite",
	[WAIT_SPACE] = "OnecopySpace",
	[WAIT_SYNC] = "OnecopySync",
	[WAIT_COMMIT] = "OnecopyCommit",
	[WAIT_LEASE] = "OnecopyLease",
};
static uint32 wait_events[lengthof(wait_names)];

static bool waits_for_lease = true;
static shmem_startup_hook_type next_shmem_startup;
static ExecutorRun_hook_type next_run_query;
static ProcessUtility_hook_type next_run_utility;

void
begin_wait(Wait wait)
{
	pgstat_report_wait_start(wait_events[wait]);
}

/* Without a lease a wait may last for hours, which a session whose client has gone must not. */
static bool
has_interrupt(void)
{
	uint32		wait = *my_wait_event_info;

	if (!INTERRUPTS_CAN_BE_PROCESSED())
		return false;
	if (MyProcPort && (CheckClientConnectionPending || !onecopy_lease_is_live(agent)) &&
		!pq_check_connection())
		ClientConnectionLost = InterruptPending = true;
	/* The check counts as a wait of its own, and clears the name of ours. */
	pgstat_report_wait_start(wait);
	return InterruptPending;
}

/*
 * Whether a read should give up.  Its caller is ready for an error, but not for what
 * other interrupts do: a barrier closes the files that a truncation has just counted.
 * The last two may raise no error, but neither a standby nor a parallel query truncates.
 */
bool
is_interrupted(void)
{
	return has_interrupt() &&
		(ProcDiePending || ClientConnectionLost || QueryCancelPending ||
		 (TransactionTimeoutPending && TransactionTimeout > 0) ||
		 (RecoveryInProgress() && !InRecovery) || (ParallelMessagePending && IsInParallelMode()));
}

/*
 * Ends a wait that is_interrupted() may have cut short.  It raises the error,
 * if any, or else says whether the call must be made again.
 */
bool
must_repeat(Failure failure)
{
	pgstat_report_wait_end();
	if (failure && is_interrupted())
	{
		CHECK_FOR_INTERRUPTS();
		return true;
	}
	check(ERROR, failure);
	return false;
}

/*
 * Shared buffers are current while the lease is.  So a read that was asked for
 * before this returns is current, and so is a commit that was made before.  A
 * login need not wait, as its first statement does.
 */
static void
await_lease(void)
{
	while (!onecopy_lease_is_live(agent) &&
		   waits_for_lease && !IsInitProcessingMode())
	{
		if (has_interrupt())
			CHECK_FOR_INTERRUPTS();
		WAIT_FOR(WAIT_LEASE, pg_usleep(10000));
	}
}

/* Runs for each snapshot. */
void
begin_read(void)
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
	await_lease();
	has_waited = true;
}

/*
 * On files, WAL from an archive is flushed before it is replayed.  A volume gets it
 * afterwards, so whoever shows its commits waits for that.
 */
void
show_replayed(void)
{
	XLogRecPtr	end = GetCurrentReplayRecPtr(NULL);
	bool		is_stored = !waits_for_lease || IsInitProcessingMode();

	while (!is_stored)
	{
		WAIT_FOR(WAIT_COMMIT, is_stored = onecopy_store_wal(agent, end));
		if (!is_stored && has_interrupt())
			CHECK_FOR_INTERRUPTS();
	}
}

/* A cursor goes on with no new snapshot, and may read what none covers, such as a sequence. */
static void
run_query(QueryDesc *query, ScanDirection direction, uint64 count, bool execute_once)
{
	begin_read();
	next_run_query(query, direction, count, execute_once);
}

/* These take no snapshot, and even their errors tell which transactions exist. */
static void
run_utility(PlannedStmt *plan, const char *text, bool is_read_only, ProcessUtilityContext context,
			ParamListInfo parameters, QueryEnvironment *environment, DestReceiver *receiver,
			QueryCompletion *completion)
{
	TransactionStmt *statement = (TransactionStmt *) plan->utilityStmt;

	if (IsA(statement, TransactionStmt) &&
		(statement->kind == TRANS_STMT_COMMIT_PREPARED || statement->kind == TRANS_STMT_ROLLBACK_PREPARED))
		await_lease();
	next_run_utility(plan, text, is_read_only, context, parameters, environment, receiver, completion);
}

static void
transaction_event(XactEvent event, void *arg)
{
	if ((event == XACT_EVENT_COMMIT || event == XACT_EVENT_PREPARE) &&
		TransactionIdIsValid(GetTopTransactionIdIfAny()))
		await_lease();
}

static bool
has_no_lease(void)
{
	return !onecopy_lease_is_live(agent);
}

/* It is for one session that watches an outage, and must not become an instance's habit. */
static bool
check_source(bool *waits, void **extra, GucSource source)
{
	GUC_check_errdetail("Only a connection's options can turn it off.");
	return *waits || source == PGC_S_CLIENT;
}

static void
name_waits(void)
{
	if (next_shmem_startup)
		next_shmem_startup();
	for (int wait = 0; wait < lengthof(wait_names); wait++)
		wait_events[wait] = WaitEventExtensionNew(wait_names[wait]);
}

void
set_up_waits(void)
{
	DefineCustomBoolVariable("onecopy.wait_for_lease",
							 "Has statements wait while no storage server can be reached.",
							 "Without that, they may answer from an instance that another has replaced.",
							 &waits_for_lease, true, PGC_SU_BACKEND,
							 GUC_DISALLOW_IN_FILE, check_source, NULL, NULL);
	RegisterXactCallback(transaction_event, NULL);
	catalogs_are_out_of_reach = has_no_lease;
	next_shmem_startup = shmem_startup_hook;
	shmem_startup_hook = name_waits;
	next_run_query = ExecutorRun_hook ? ExecutorRun_hook : standard_ExecutorRun;
	ExecutorRun_hook = run_query;
	next_run_utility = ProcessUtility_hook ? ProcessUtility_hook : standard_ProcessUtility;
	ProcessUtility_hook = run_utility;
}
