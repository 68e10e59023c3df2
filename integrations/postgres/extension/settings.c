/* The settings that lead to the volume, and what this host uses in their place. */
#include "postgres.h"

#include "lib/stringinfo.h"
#include "storage/fd.h"
#include "utils/conffiles.h"
#include "utils/guc.h"
#include "utils/memutils.h"

#include "onecopy.h"

/*
 * `move` and `rebuild` write it, and it reaches neither the volume nor a backup.  Its
 * values count only while the settings are those that they were to replace.
 */
#define HOST_FILE "onecopy_host"

static char *cluster;
static char *volume;
static const char *hosts_cluster;
static const char *hosts_volume;

static ConfigVariable *
parse(const char *path, int elevel)
{
	ConfigVariable *first = NULL;
	ConfigVariable *last = NULL;

	ParseConfigFile(path, true, NULL, 0, CONF_FILE_START_DEPTH, elevel, &first, &last);
	return first;
}

static const char *
find(const ConfigVariable *item, const char *name)
{
	while (item && !(item->name && strcmp(item->name, name) == 0))
		item = item->next;
	return item ? item->value : NULL;
}

static const char *
replacement(const ConfigVariable *host, const char *name, const char *setting)
{
	const char *replaced = find(host, psprintf("%s_in_place_of", name));
	const char *value = find(host, name);

	return value && (!replaced || strcmp(replaced, setting) == 0) ?
		MemoryContextStrdup(TopMemoryContext, value) : NULL;
}

void
append_setting(const char *path, const char *name, const char *value)
{
	FILE	   *file = AllocateFile(path, "a");

	if (!file || fprintf(file, "\n%s = '%s'\n", name, escape_single_quotes_ascii(value)) < 0 ||
		fflush(file) != 0 || pg_fsync(fileno(file)) != 0 || FreeFile(file) != 0)
		ereport(FATAL, errcode_for_file_access(), errmsg("could not write \"%s\": %m", path));
}

/* `rebuild` cannot read settings that include a file which this host has yet to get. */
static void
note_replaced(const char *name, const char *setting)
{
	ConfigVariable *host = parse(HOST_FILE, DEBUG1);
	char	   *key = psprintf("%s_in_place_of", name);

	if (find(host, name) && !find(host, key))
		append_setting(HOST_FILE, key, setting);
}

/* What ALTER SYSTEM's file says now, or NULL. */
const char *
altered_setting(const char *name)
{
	const char *value = NULL;

	for (ConfigVariable *item = parse(PG_AUTOCONF_FILENAME, DEBUG1); item; item = item->next)
		if (item->name && pg_strcasecmp(item->name, name) == 0)
			value = item->value;
	return value;
}

const char *
cluster_path(void)
{
	return hosts_cluster ? hosts_cluster : cluster;
}

const char *
volume_name(void)
{
	return hosts_volume ? hosts_volume : volume;
}

/* All that the files of settings say now. */
char *
read_settings(void)
{
	const char *paths[] = {ConfigFileName, PG_AUTOCONF_FILENAME};
	StringInfo	text = makeStringInfo();

	for (int i = 0; i < lengthof(paths); i++)
		for (ConfigVariable *item = parse(paths[i], DEBUG1); item; item = item->next)
			if (item->name)
				appendStringInfo(text, "%s=%s\n", item->name, item->value);
	return text->data;
}

void
set_up_settings(void)
{
	ConfigVariable *host = parse(HOST_FILE, DEBUG1);

	DefineCustomStringVariable("onecopy.cluster", "The path of the cluster file.", NULL,
							   &cluster, "", PGC_POSTMASTER, GUC_SUPERUSER_ONLY,
							   NULL, NULL, cluster_path);
	DefineCustomStringVariable("onecopy.volume", "The name of the volume.", NULL,
							   &volume, "", PGC_POSTMASTER, 0, NULL, NULL, volume_name);
	note_replaced("cluster", cluster);
	note_replaced("volume", volume);
	hosts_cluster = replacement(host, "cluster", cluster);
	hosts_volume = replacement(host, "volume", volume);
}
