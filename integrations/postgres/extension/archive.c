/*
 * After the volume has gone back, the archive may already have some files that are due: those
 * that the abandoned history went on to archive, and the histories that have stand-ins.  A command
 * that never replaces a file would refuse them for ever, and none says why it fails.  So the
 * archiver goes on without such a file.  It gives one up only if the archive has the same bytes,
 * as the archive's may be half a copy, or if it is a stand-in and the archive keeps taking others.
 */
#include "postgres.h"

#include <unistd.h>

#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "access/xlogarchive.h"
#include "access/xlogrecovery.h"
#include "common/archive.h"
#include "pgstat.h"
#include "postmaster/pgarch.h"
#include "storage/fd.h"
#include "utils/hsearch.h"
#include "utils/timestamp.h"

#include "onecopy.h"

/* It ends up in the file's archive status, which PostgreSQL leaves empty. */
#define MARK "due when its onecopy volume went back"
/* An archive that only fails now and then must not cost a stand-in. */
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
have_same_bytes(const char *one, const char *other)
{
	FILE	   *files[] = {AllocateFile(one, PG_BINARY_R), AllocateFile(other, PG_BINARY_R)};
	char		bytes[2][XLOG_BLCKSZ];
	bool		same = files[0] && files[1];

	while (same && !feof(files[0]))
	{
		size_t		size = fread(bytes[0], 1, XLOG_BLCKSZ, files[0]);

		same = fread(bytes[1], 1, XLOG_BLCKSZ, files[1]) == size && memcmp(bytes[0], bytes[1], size) == 0 &&
			!ferror(files[0]) && !ferror(files[1]);
	}
	for (int i = 0; i < lengthof(files); i++)
		if (files[i])
			FreeFile(files[i]);
	return same;
}

static bool
archive_has_same(const char *name, const char *path)
{
	/* A start after a crash removes files of this name. */
	const char *copy = XLOGDIR "/xlogtemp.archived";
	char		first[MAXFNAMELEN];
	char	   *command;
	bool		same;

	if (recoveryRestoreCommand[0] == '\0')
		return false;
	XLogFileName(first, 0, 0, wal_segment_size);
	command = BuildRestoreCommand(recoveryRestoreCommand, copy, name, first);
	unlink(copy);
	fflush(NULL);
	same = system(command) == 0 && have_same_bytes(path, copy);
	unlink(copy);
	pfree(command);
	return same;
}

static int
count_refusal(const char *name)
{
	HASHCTL		about = {.keysize = MAX_XFN_CHARS + 1, .entrysize = sizeof(Refused)};
	Refused    *file;
	bool		is_known;

	if (!refused)
		refused = hash_create("refused files", 16, &about, HASH_ELEM | HASH_STRINGS);
	file = hash_search(refused, name, HASH_ENTER, &is_known);
	file->refusals = is_known ? file->refusals + (file->archived_then != archived) : 1;
	file->archived_then = archived;
	file->at = GetCurrentTimestamp();
	return file->refusals;
}

bool
put_off(const char *name)
{
	char		path[MAXPGPATH];
	char		status[MAXPGPATH];
	bool		is_stand_in;
	int			refusals;

	snprintf(path, sizeof(path), XLOGDIR "/%s", name);
	StatusFilePath(status, name, ".ready");
	is_stand_in = IsTLHistoryFileName(name) && last_line_has(path, STAND_IN);
	if (!is_stand_in && !last_line_has(status, MARK))
		return false;
	refusals = count_refusal(name);
	if (is_stand_in ? refusals >= MOST_REFUSALS : archive_has_same(name, path))
	{
		ereport(LOG, errmsg("onecopy: the archive has \"%s\" from before the volume went back, so that counts as archived", name));
		XLogArchiveForceDone(name);
		VolumeSaveFiles(false);
		return true;
	}
	if (!is_stand_in)
		pgstat_report_archiver(name, true);
	ereport(is_stand_in ? LOG : WARNING,
			errmsg("onecopy: the archive may have \"%s\" from before the volume went back, so later files go first", name),
			is_stand_in ? 0 : errhint("WAL is kept from there on. Set restore_command, so that the copies are compared, "
									  "or move the archive's copy away."));
	return true;
}

static Refused *
find_refused(const char *name)
{
	return refused ? hash_search(refused, name, HASH_FIND, NULL) : NULL;
}

/*
 * A standby heads for the last history before the first gap, and cannot turn back from a
 * timeline that never began.  So the highest goes first, and the lowest closes the gap.
 */
static bool
awaits_next_history(const char *name)
{
	TimeLineID	timeline;
	char		next[MAXFNAMELEN];
	char		path[MAXPGPATH];
	char		done[MAXPGPATH];

	if (!IsTLHistoryFileName(name) || sscanf(name, "%08X", &timeline) != 1)
		return false;
	TLHistoryFileName(next, timeline + 1);
	TLHistoryFilePath(path, timeline + 1);
	StatusFilePath(done, next, ".done");
	if (access(path, F_OK) != 0 || access(done, F_OK) == 0 || find_refused(next))
		return false;
	/* With archive_mode = always, a promotion may be about to mark it. */
	return RecoveryInProgress() || XLogArchiveIsReady(next);
}

bool
is_put_off(const char *name)
{
	Refused    *file = find_refused(name);

	if (awaits_next_history(name))
	{
		/* It must still go before any segment. */
		PgArchForceDirScan();
		return true;
	}
	return file && file->archived_then == archived &&
		!TimestampDifferenceExceeds(file->at, GetCurrentTimestamp(), RETRY_MS);
}

void
note_archived(void)
{
	archived++;
}
