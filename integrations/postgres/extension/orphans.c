/*
 * Drops the relations that a crash has left without a row in pg_class.  On files an
 * administrator deletes those, but a volume gives back every file that is deleted.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/pg_class.h"
#include "catalog/pg_tablespace.h"
#include "catalog/storage.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "storage/fd.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "storage/reinit.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/inval.h"
#include "utils/rel.h"
#include "utils/relmapper.h"
#include "utils/snapmgr.h"

PG_FUNCTION_INFO_V1(onecopy_drop_orphans);

static List *
add_files(List *found, Oid tablespace)
{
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

/* The locators of this database's files. */
static List *
list_files(void)
{
	Relation	catalog = table_open(TableSpaceRelationId, AccessShareLock);
	TableScanDesc scan = table_beginscan_catalog(catalog, 0, NULL);
	List	   *found = NIL;

	for (HeapTuple row; (row = heap_getnext(scan, ForwardScanDirection));)
	{
		Oid			tablespace = ((Form_pg_tablespace) GETSTRUCT(row))->oid;

		if (tablespace != GLOBALTABLESPACE_OID)
			found = add_files(found, tablespace);
	}
	table_endscan(scan);
	table_close(catalog, AccessShareLock);
	return found;
}

/* A relation's file is made before its row shows.  This waits for prepared transactions too. */
static void
await_transactions(void)
{
	int			count;
	VirtualTransactionId *running = GetCurrentVirtualXIDs(InvalidTransactionId, false, false,
														  PROC_IS_AUTOVACUUM, &count);

	for (int i = 0; i < count; i++)
		VirtualXactLock(running[i], true);
}

/* The numbers of the files that pg_class names now. */
static HTAB *
list_owned(void)
{
	HASHCTL		about = {.keysize = sizeof(Oid), .entrysize = sizeof(Oid), .hcxt = CurrentMemoryContext};
	HTAB	   *owned = hash_create("files", 1024, &about, HASH_ELEM | HASH_BLOBS | HASH_CONTEXT);
	Relation	catalog = table_open(RelationRelationId, AccessShareLock);
	Snapshot	latest = RegisterSnapshot(GetLatestSnapshot());
	TableScanDesc scan = table_beginscan(catalog, latest, 0, NULL);

	for (HeapTuple row; (row = heap_getnext(scan, ForwardScanDirection));)
		hash_search(owned, &((Form_pg_class) GETSTRUCT(row))->relfilenode, HASH_ENTER, NULL);
	table_endscan(scan);
	UnregisterSnapshot(latest);
	table_close(catalog, AccessShareLock);
	return owned;
}

Datum
onecopy_drop_orphans(PG_FUNCTION_ARGS)
{
	ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;
	List	   *files;
	HTAB	   *owned;

	PreventCommandIfReadOnly("onecopy_drop_orphans()");
	/* A rollback could need a file whose row this transaction has changed. */
	if (TransactionIdIsValid(GetTopTransactionIdIfAny()))
		ereport(ERROR, errmsg("onecopy_drop_orphans() must be its transaction's first change"));
	InitMaterializedSRF(fcinfo, MAT_SRF_USE_EXPECTED_DESC);

	files = list_files();
	await_transactions();
	owned = list_owned();
	AcceptInvalidationMessages();
	foreach_ptr(RelFileLocator, at, files)
	{
		RelationData orphan = {.rd_locator = *at, .rd_backend = INVALID_PROC_NUMBER};

		if (hash_search(owned, &at->relNumber, HASH_FIND, NULL) ||
			OidIsValid(RelationMapFilenumberToOid(at->relNumber, false)))
			continue;
		/* The commit's record names it, so standbys drop it too. */
		GetCurrentTransactionId();
		RelationDropStorage(&orphan);
		tuplestore_putvalues(result->setResult, result->setDesc,
							 (Datum[]) {CStringGetTextDatum(relpathperm(*at, MAIN_FORKNUM))},
							 (bool[]) {false});
	}
	return (Datum) 0;
}
