/* Settings, and the SQL functions. */
#include "postgres.h"

#include "funcapi.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/guc.h"

#include "onecopy.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(onecopy_stats);
PG_FUNCTION_INFO_V1(onecopy_record);

Agent	   *agent;

void
check(int elevel, Failure failure)
{
	if (failure)
		ereport(elevel, errcode(ERRCODE_IO_ERROR), errmsg("onecopy: %s", failure));
}

void
_PG_init(void)
{
	if (!process_shared_preload_libraries_in_progress)
		ereport(ERROR, errmsg("onecopy must be in \"shared_preload_libraries\""));
	if (IsBinaryUpgrade)
		ereport(FATAL,
				errmsg("pg_upgrade would miss the pages that are on the onecopy volume"),
				errhint("Run it on a base backup, or use pg_dumpall or logical replication."));

	set_up_settings();
	set_up_waits();
	set_up_wal();
	MarkGUCPrefixReserved("onecopy");

	RegisterVolumeSmgr(&onecopy_smgr);
	read_volume_segment = read_segment;
	measure_volume_segment = measure_segment;
	volume_instance = &onecopy_instance;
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

Datum
onecopy_record(PG_FUNCTION_ARGS)
{
	check(ERROR, onecopy_trace(agent, PG_ARGISNULL(0) ? "" : text_to_cstring(PG_GETARG_TEXT_PP(0))));
	PG_RETURN_VOID();
}
