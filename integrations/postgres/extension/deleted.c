/*
 * On files an administrator deletes an orphan.  A start gives back every file that was
 * deleted, and lists them.  Workers then look for orphans among those.
 */
#include "postgres.h"

#include <unistd.h>

#include "access/xact.h"
#include "commands/dbcommands.h"
#include "common/string.h"
#include "miscadmin.h"
#include "postmaster/bgworker.h"
#include "storage/fd.h"
#include "tcop/tcopprot.h"
#include "utils/hsearch.h"

#include "onecopy.h"

/* The agent writes it. */
#define LIST_FILE "pg_stat_tmp/onecopy_deleted"

PGDLLEXPORT void onecopy_drop_deleted(Datum database);

static HTAB *deleted;

static bool
is_deleted(const char *path)
{
	return hash_search(deleted, path, HASH_FIND, NULL) != NULL;
}

/* Reads the paths that recovery has left, and returns their databases. */
static List *
read_list(void)
{
	HASHCTL		about = {.keysize = 128, .entrysize = 128};
	FILE	   *file = AllocateFile(LIST_FILE, "r");
	List	   *databases = NIL;
	char		path[MAXPGPATH];
	Oid			database;

	deleted = hash_create("deleted paths", 64, &about, HASH_ELEM | HASH_STRINGS);
	if (!file)
		return NIL;
	while (fgets(path, sizeof(path), file))
	{
		pg_strip_crlf(path);
		if (access(path, F_OK) != 0 ||
			(sscanf(path, "base/%u", &database) != 1 && sscanf(path, "pg_tblspc/%*u/%*[^/]/%u", &database) != 1))
			continue;
		hash_search(deleted, path, HASH_ENTER, NULL);
		databases = list_append_unique_oid(databases, database);
	}
	FreeFile(file);
	return databases;
}

/* Without a handle, it starts the worker that has no database. */
static bool
start_worker(Oid database, BackgroundWorkerHandle **handle)
{
	BackgroundWorker worker = {
		.bgw_name = "onecopy orphans",
		.bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
		.bgw_start_time = BgWorkerStart_RecoveryFinished,
		.bgw_restart_time = BGW_NEVER_RESTART,
		.bgw_library_name = "onecopy",
		.bgw_function_name = "onecopy_drop_deleted",
		.bgw_main_arg = ObjectIdGetDatum(database),
		.bgw_notify_pid = handle ? MyProcPid : 0,
	};

	if (RegisterDynamicBackgroundWorker(&worker, handle))
		return true;
	ereport(LOG, errmsg("onecopy: deleted orphans stay until the next start, as no background worker is free"));
	return false;
}

static void
drop_in_transaction(List *(*drop) (bool (*is_chosen) (const char *path)))
{
	StartTransactionCommand();
	foreach_ptr(char, path, drop(is_deleted))
		ereport(LOG, errmsg("onecopy: dropping %s, which was deleted and is in no catalog", path));
	CommitTransactionCommand();
}

static bool
database_exists(Oid database)
{
	bool		exists;

	StartTransactionCommand();
	exists = get_database_name(database) != NULL;
	CommitTransactionCommand();
	return exists;
}

/* The worker that has no database starts one for each in turn. */
void
onecopy_drop_deleted(Datum own_database)
{
	List	   *databases = read_list();
	BackgroundWorkerHandle *handle;

	pqsignal(SIGTERM, die);
	BackgroundWorkerUnblockSignals();
	BackgroundWorkerInitializeConnectionByOid(DatumGetObjectId(own_database), InvalidOid, BGWORKER_BYPASS_ALLOWCONN);
	if (OidIsValid(MyDatabaseId))
	{
		drop_in_transaction(drop_orphaned_relations);
		return;
	}
	drop_in_transaction(drop_orphaned_databases);
	foreach_oid(database, databases)
		if (database_exists(database) &&
			(!start_worker(database, &handle) || WaitForBackgroundWorkerShutdown(handle) != BGWH_STOPPED))
			return;
	CHECK_FOR_INTERRUPTS();
	unlink(LIST_FILE);
}

void
drop_deleted_orphans(void)
{
	if (read_list() == NIL)
		unlink(LIST_FILE);
	else
		start_worker(InvalidOid, NULL);
}
