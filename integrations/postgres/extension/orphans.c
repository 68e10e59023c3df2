/*
 * Drops the relations and databases that a crash has left without a row.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/table.h"
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/pg_class.h"
#include "catalog/pg_database.h"
#include "catalog/pg_tablespace.h"
#include "catalog/storage.h"
#include "commands/dbcommands.h"
#include "commands/dbcommands_xlog.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "postmaster/bgwriter.h"
#include "storage/bufmgr.h"
#include "storage/fd.h"
#include "storage/lmgr.h"
#include "storage/md.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "storage/procsignal.h"
#include "storage/reinit.h"
#include "storage/volume.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/inval.h"
#include "utils/rel.h"
#include "utils/relmapper.h"
#include "utils/snapmgr.h"

#include "onecopy.h"

PG_FUNCTION_INFO_V1(onecopy_drop_orphans);

static List *
list_files(Oid tablespace)
{
	List	   *found = NIL;
	char	   *path = GetDatabasePath(MyDatabaseId, tablespace);
	DIR		   *directory = AllocateDir(path);

	if (!directory && errno == ENOENT)
		return found;
	for (struct dirent *entry; (entry = ReadDir(directory, path));)
	{
		RelFileLocator at = {tablespace, MyDatabaseId};
		ForkNumber	fork;
		unsigned	segment;

		if (parse_filename_for_nontemp_relation(entry->d_name, &at.relNumber, &fork, &segment) &&
			fork == MAIN_FORKNUM && segment == 0)
			found = lappend(found, memcpy(palloc(sizeof(at)), &at, sizeof(at)));
	}
	FreeDir(directory);
	return found;
}

/* Those that hold databases.  A worker that has no database cannot read their catalog. */
static List *
list_tablespaces(void)
{
	DIR		   *directory = AllocateDir("pg_tblspc");
	List	   *found = list_make1_oid(DEFAULTTABLESPACE_OID);

	for (struct dirent *entry; (entry = ReadDir(directory, "pg_tblspc"));)
		if (access(psprintf("pg_tblspc/%s/" TABLESPACE_VERSION_DIRECTORY, entry->d_name), F_OK) == 0)
			found = lappend_oid(found, atooid(entry->d_name));
	FreeDir(directory);
	return found;
}

/* A file is made before its row shows.  This waits for prepared transactions too. */
static void
await_transactions(bool of_all_databases)
{
	int			count;
	VirtualTransactionId *running = GetCurrentVirtualXIDs(InvalidTransactionId, false, of_all_databases,
														  PROC_IS_AUTOVACUUM, &count);

	for (int i = 0; i < count; i++)
		VirtualXactLock(running[i], true);
}

/* The locators of the files that pg_class names now. */
static HTAB *
list_owned(void)
{
	HASHCTL		about = {.keysize = sizeof(RelFileLocator), .entrysize = sizeof(RelFileLocator), .hcxt = CurrentMemoryContext};
	HTAB	   *owned = hash_create("files", 1024, &about, HASH_ELEM | HASH_BLOBS | HASH_CONTEXT);
	Relation	catalog = table_open(RelationRelationId, AccessShareLock);
	Snapshot	latest = RegisterSnapshot(GetLatestSnapshot());
	TableScanDesc scan = table_beginscan(catalog, latest, 0, NULL);

	for (HeapTuple row; (row = heap_getnext(scan, ForwardScanDirection));)
	{
		Form_pg_class form = (Form_pg_class) GETSTRUCT(row);
		Oid			tablespace = OidIsValid(form->reltablespace) ? form->reltablespace : MyDatabaseTableSpace;

		hash_search(owned, &(RelFileLocator) {tablespace, MyDatabaseId, form->relfilenode}, HASH_ENTER, NULL);
	}
	table_endscan(scan);
	UnregisterSnapshot(latest);
	table_close(catalog, AccessShareLock);
	return owned;
}

/* A move of this database that never committed has left these too, and they would bar the next. */
static void
remove_remains_of_move(Oid tablespace)
{
	char	   *path = GetDatabasePath(MyDatabaseId, tablespace);

	if (tablespace == MyDatabaseTableSpace)
		return;
	/* No record of the WAL would remove them again after a crash. */
	if ((unlink(psprintf("%s/PG_VERSION", path)) == 0) | (unlink(psprintf("%s/pg_filenode.map", path)) == 0))
		VolumeSaveFiles(true);
}

/* As DROP DATABASE does it. */
static void
drop_directory(Oid tablespace, Oid database)
{
	xl_dbase_drop_rec record = {.db_id = database, .ntablespaces = 1};

	DropDatabaseBuffers(database);
	ForgetDatabaseSyncRequests(database);
	RequestCheckpoint(CHECKPOINT_IMMEDIATE | CHECKPOINT_FORCE | CHECKPOINT_WAIT);
	WaitForProcSignalBarrier(EmitProcSignalBarrier(PROCSIGNAL_BARRIER_SMGRRELEASE));
	rmtree(GetDatabasePath(database, tablespace), true);
	VolumeDropDatabase(tablespace, database);
	XLogBeginInsert();
	XLogRegisterData((char *) &record, MinSizeOfDbaseDropRec);
	XLogRegisterData((char *) &tablespace, sizeof(Oid));
	XLogFlush(XLogInsert(RM_DBASE_ID, XLOG_DBASE_DROP | XLR_SPECIAL_REL_UPDATE));
}

/* Drops the chosen directories that no database owns, and returns their paths. */
List *
drop_orphaned_databases(bool (*is_chosen) (const char *path))
{
	List	   *dropped = NIL;

	foreach_oid(tablespace, list_tablespaces())
	{
		char	   *parent = GetDatabasePath(MyDatabaseId, tablespace);
		DIR		   *directory;

		get_parent_directory(parent);
		directory = AllocateDir(parent);
		for (struct dirent *entry; (entry = ReadDir(directory, parent));)
		{
			char	   *rest;
			Oid			database = strtoul(entry->d_name, &rest, 10);
			char	   *path = GetDatabasePath(database, tablespace);

			if (*rest || !OidIsValid(database) || !is_chosen(path) || get_database_name(database))
				continue;
			await_transactions(true);
			LockSharedObject(DatabaseRelationId, database, 0, AccessExclusiveLock);
			/* A transaction stops counting as running before it sends its invalidations. */
			InvalidateSystemCaches();
			if (get_database_name(database))
				continue;
			drop_directory(tablespace, database);
			dropped = lappend(dropped, path);
		}
		FreeDir(directory);
	}
	return dropped;
}

static List *
without_owned(List *files)
{
	HTAB	   *owned = list_owned();
	List	   *left = NIL;

	AcceptInvalidationMessages();
	foreach_ptr(RelFileLocator, at, files)
		if (!hash_search(owned, at, HASH_FIND, NULL) &&
			!(at->spcOid == MyDatabaseTableSpace && OidIsValid(RelationMapFilenumberToOid(at->relNumber, false))))
			left = lappend(left, at);
	return left;
}

static bool
has_chosen(List *files, bool (*is_chosen) (const char *path))
{
	foreach_ptr(RelFileLocator, at, files)
		if (is_chosen(relpathperm(*at, MAIN_FORKNUM)))
			return true;
	return false;
}

/*
 * The same for this database's relations, which go when the transaction commits.  If
 * one is chosen, all go, as nothing tells which were its indexes and its TOAST table.
 */
List *
drop_orphaned_relations(bool (*is_chosen) (const char *path))
{
	List	   *files = NIL;
	List	   *dropped = NIL;

	foreach_oid(tablespace, list_tablespaces())
	{
		if (is_chosen(GetDatabasePath(MyDatabaseId, tablespace)))
			remove_remains_of_move(tablespace);
		files = list_concat(files, list_files(tablespace));
	}
	/* A slip of the hand must not keep a worker waiting. */
	if (!has_chosen(files = without_owned(files), is_chosen))
		return NIL;
	await_transactions(false);
	if (!has_chosen(files = without_owned(files), is_chosen))
		return NIL;
	foreach_ptr(RelFileLocator, at, files)
	{
		RelationData orphan = {.rd_locator = *at, .rd_backend = INVALID_PROC_NUMBER};

		/* The commit's record names it, so standbys drop it too. */
		GetCurrentTransactionId();
		RelationDropStorage(&orphan);
		dropped = lappend(dropped, relpathperm(*at, MAIN_FORKNUM));
	}
	return dropped;
}

static bool
is_any(const char *path)
{
	return true;
}

Datum
onecopy_drop_orphans(PG_FUNCTION_ARGS)
{
	ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;
	List	   *databases;

	PreventCommandIfReadOnly("onecopy_drop_orphans()");
	/* A rollback could need a file whose row this transaction has changed. */
	if (TransactionIdIsValid(GetTopTransactionIdIfAny()))
		ereport(ERROR, errmsg("onecopy_drop_orphans() must be its transaction's first change"));
	InitMaterializedSRF(fcinfo, MAT_SRF_USE_EXPECTED_DESC);

	databases = drop_orphaned_databases(is_any);
	foreach_ptr(char, path, list_concat(databases, drop_orphaned_relations(is_any)))
		tuplestore_putvalues(result->setResult, result->setDesc, (Datum[]) {CStringGetTextDatum(path)}, (bool[]) {false});
	return (Datum) 0;
}
