/*
 * After the volume has gone back, the archive may already have some files that are due: those
 * that the abandoned history went on to archive, and the histories that have stand-ins.  A command
 * that never replaces a file would refuse them for ever, and none says why it fails.  So the
 * archiver goes on without such a file, and gives it up if the archive keeps taking others.
 */
#include "postgres.h"

#include "access/xlog_internal.h"
#include "access/xlogarchive.h"
#include "nodes/pg_list.h"
#include "postmaster/pgarch.h"
#include "storage/fd.h"
#include "utils/hsearch.h"
#include "utils/timestamp.h"

#include "onecopy.h"

/* It ends up in the file's archive status, which PostgreSQL leaves empty. */
#define MARK "due when its onecopy volume went back"
/* An archive that only fails now and then must not cost a file. */
#define MOST_REFUSALS 8
/* While the archive takes nothing, a file is offered as often as PostgreSQL would. */
#define RETRY_MS 60000

typedef struct Refused
{
	char		name[MAX_XFN_CHARS + 1];
	/* Between any two of these, the archive has taken another file. */
	int			refusals;
	uint64		archived_then;
	TimestampTz at;
} Refused;

static HTAB *refused;
static uint64 archived;

void
mark_due_files(void)
{
	const char *directory = XLOGDIR "/archive_status";
	DIR		   *statuses = AllocateDir(directory);
	struct dirent *status;

	while ((status = ReadDir(statuses, directory)))
	{
		char	   *path = psprintf("%s/%s", directory, status->d_name);
		FILE	   *file;

		if (strstr(status->d_name, ".ready") &&
			(!(file = AllocateFile(path, "w")) || fputs(MARK "\n", file) < 0 || FreeFile(file) != 0))
			ereport(FATAL, errcode_for_file_access(), errmsg("could not write \"%s\": %m", path));
		pfree(path);
	}
	FreeDir(statuses);
}

static bool
last_line_has(const char *path, const char *text)
{
	FILE	   *file = AllocateFile(path, "r");
	char		line[MAXPGPATH];
	bool		has = false;

	if (!file)
		return false;
	while (fgets(line, sizeof(line), file))
		has = strstr(line, text) != NULL;
	FreeFile(file);
	return has;
}

static bool
may_be_archived(const char *name)
{
	char		path[MAXPGPATH];

	snprintf(path, sizeof(path), XLOGDIR "/%s", name);
	if (IsTLHistoryFileName(name) && last_line_has(path, STAND_IN))
		return true;
	StatusFilePath(path, name, ".ready");
	return last_line_has(path, MARK);
}

bool
put_off(const char *name)
{
	HASHCTL		about = {.keysize = MAX_XFN_CHARS + 1, .entrysize = sizeof(Refused)};
	Refused    *file;
	bool		is_known;

	if (!may_be_archived(name))
		return false;
	if (!refused)
		refused = hash_create("refused files", 16, &about, HASH_ELEM | HASH_STRINGS);
	file = hash_search(refused, name, HASH_ENTER, &is_known);
	file->refusals = is_known ? file->refusals + (file->archived_then != archived) : 1;
	file->archived_then = archived;
	file->at = GetCurrentTimestamp();
	if (file->refusals < MOST_REFUSALS)
	{
		ereport(LOG, errmsg("onecopy: the archive may have \"%s\" from before the volume went back, so later files go first", name));
		return true;
	}
	ereport(WARNING, errmsg("onecopy: the archive takes other files but not \"%s\", so that counts as archived", name));
	XLogArchiveForceDone(name);
	VolumeSaveFiles(false);
	return true;
}

bool
is_put_off(const char *name)
{
	Refused    *file = refused ? hash_search(refused, name, HASH_FIND, NULL) : NULL;

	return file && file->archived_then == archived &&
		!TimestampDifferenceExceeds(file->at, GetCurrentTimestamp(), RETRY_MS);
}

void
note_archived(void)
{
	archived++;
}
