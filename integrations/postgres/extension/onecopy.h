/* The extension's Rust half, src/exports.rs, and what its C files share. */
#ifndef ONECOPY_H
#define ONECOPY_H

#include "catalog/catversion.h"
#include "storage/smgr.h"
#include "storage/volume.h"
#include "storage/volume_segment.h"
#include "utils/wait_event.h"

StaticAssertDecl(BLCKSZ == 8192 && XLOG_BLCKSZ == 8192, "a volume's blocks are 8 KiB");
StaticAssertDecl(RELSEG_SIZE == 131072, "the agent makes a relation's files");
StaticAssertDecl(CATALOG_VERSION_NO == 202406281, "the agent knows a tablespace's subdirectory by name");

typedef struct Agent Agent;
typedef struct { uint32 tablespace, database, relation, number; } Fork;
typedef struct { Fork fork; uint32 block; } PageId;
typedef struct { const void *start; size_t length; } Bytes;
typedef struct { uint32 timeline; uint64 start, end; } WalRange;
typedef struct { bool archives, summarizes, is_read_only; uint64 least, most_for_slots, most_recycled, buffers; } Retention;
typedef struct { uint32 parent, least; uint64 end; } Branch;
typedef enum { SCOPE_SLOTS, SCOPE_FILES, SCOPE_ALL } Scope;
/* NULL, or a message that lasts until the next failure. */
typedef const char *Failure;

extern Failure onecopy_start(Agent **, const char *program, const char *cluster,
							 const char *volume, uint32 buffers, bool is_restart, const Retention *,
							 bool (*gives_up) (void), bool *is_refused);
extern bool onecopy_is_gone(Agent *);
extern Failure onecopy_last_words(Agent *);
extern Branch onecopy_branch(Agent *);
extern void onecopy_waive_branch(Agent *);
extern TimeLineID onecopy_claim_timeline(Agent *, TimeLineID);
extern void onecopy_stop(Agent **);
extern bool onecopy_lease_is_live(Agent *);
extern Failure onecopy_read(Agent *, PageId first, void **pages, uint32 count,
							const void *shared_buffers, bool (*gives_up) (void));
extern void onecopy_prefetch(Agent *, PageId first, uint32 count);
extern void onecopy_unlink(Agent *, Fork);
extern Failure onecopy_trace(Agent *, const char *path);
extern void onecopy_write(Agent *, PageId, const void *bytes, int32 buffer);
extern void onecopy_claim(Agent *, PageId, uint32 buffer);
extern bool onecopy_forget(Agent *, uint32 buffer);
extern void onecopy_evict(Agent *, uint32 buffer, const void *bytes, bool from_ring);
extern Failure onecopy_resize(Agent *, Fork, uint32 keep, uint32 size);
extern uint32 onecopy_length(Agent *, Fork, uint32 of_file);
extern Failure onecopy_drop_database(Agent *, uint32 tablespace, uint32 database);
extern Failure onecopy_sync(Agent *);
extern bool onecopy_had_wal(Agent *, uint32 timeline, uint64 end);
extern bool onecopy_continues_wal(Agent *, uint32 timeline, uint64 origin);
extern void onecopy_hurry_wal(Agent *);
extern void onecopy_follow_wal(Agent *, uint32 timeline, uint64 origin);
extern void onecopy_found_wal(Agent *, uint64 end);
extern void onecopy_seal_wal(Agent *, uint64 start, Bytes pages);
extern WalRange onecopy_volatile_wal(Agent *);
extern void onecopy_synced_wal(Agent *, uint64 end);
extern bool onecopy_store_wal(Agent *, uint64 end);
extern bool onecopy_try_await_wal(Agent *, uint64 end);
extern uint64 onecopy_await_wal(Agent *, uint64 end);
extern void onecopy_commit(Agent *, uint64 end);
extern Failure onecopy_save_control(Agent *, const void *control, size_t size);
extern Failure onecopy_save_files(Agent *, Scope);
extern bool onecopy_only_keeps_wal(Agent *, uint64 segment);
extern uint64 onecopy_first_lost_wal(Agent *, uint32 timeline, uint64 start, uint64 end);
extern Failure onecopy_fetch_wal(Agent *, uint64 segment);
extern void onecopy_begin_change(Agent *, Bytes path);
extern void onecopy_end_change(Agent *, Bytes path, PathChange);
extern int	onecopy_write_page(Agent *, Bytes path, int fd, Bytes, uint64 offset);
extern Failure onecopy_compare_wal(Agent *, Bytes path, uint32 timeline, uint64 start,
								   uint64 offset, Bytes, bool *agrees);
extern void onecopy_report_overwritten(Agent *, Bytes path) pg_attribute_noreturn();
extern void onecopy_check_part(Agent *, Bytes path, uint32 part, Bytes);
extern const char *onecopy_counter(Agent *, uint32 row, uint64 *value);

extern Agent *agent;
extern const VolumeSmgr onecopy_smgr;
extern const VolumeInstance onecopy_instance;

extern PageId page_of(SMgrRelation, ForkNumber, BlockNumber);
extern ssize_t read_segment(const VolumeSegment *, int fd, char *bytes, size_t length, off_t offset);
extern off_t measure_segment(const VolumeSegment *, off_t of_file);
extern void check(int elevel, Failure);

/* orphans.c */
extern List *drop_orphaned_databases(bool (*is_chosen) (const char *path));
extern List *drop_orphaned_relations(bool (*is_chosen) (const char *path));

/* archive.c */
#define STAND_IN "abandoned when its onecopy volume went back"

extern void mark_due_files(void);
extern bool put_off(const char *name);
extern bool is_put_off(const char *name);
extern void note_archived(void);

/* branch.c */
extern TimeLineID demand_branch(void);
extern void waive_branch_if_caught_up(void);
extern void prepare_branch(TimeLineID parent, TimeLineID last, XLogRecPtr end);
extern bool bars_subscriptions(void);

/* smgr.c */
extern void drop_buffers(SMgrRelation *, int count);

/* deleted.c */
extern void drop_deleted_orphans(void);

/* settings.c */
extern void set_up_settings(void);
extern const char *cluster_path(void);
extern const char *volume_name(void);
extern char *read_settings(void);
extern const char *altered_setting(const char *name);
extern void append_setting(const char *path, const char *name, const char *value);

/* wal.c */
extern void set_up_wal(void);
extern bool had_wal(TimeLineID, XLogRecPtr end);
extern bool continues_wal(TimeLineID, XLogRecPtr from);
extern void hurry_wal(void);
extern void follow_wal(TimeLineID, XLogRecPtr from);
extern void found_wal(XLogRecPtr end);
extern void seal_wal(const char *pages, XLogRecPtr start, XLogRecPtr end);
extern bool wal_agrees(TimeLineID, XLogRecPtr start, const char *bytes, size_t size);
extern bool only_keeps_wal(XLogRecPtr segment);
extern XLogRecPtr first_lost_wal(TimeLineID, XLogRecPtr start, XLogRecPtr end);
extern void fetch_wal(XLogRecPtr segment);
extern void sync_wal(XLogRecPtr end);
extern XLogRecPtr await_wal(XLogRecPtr end);
extern void end_transaction(XLogRecPtr record_end);

/* waits.c */
typedef enum Wait { WAIT_READ, WAIT_WRITE, WAIT_SPACE, WAIT_SYNC, WAIT_COMMIT, WAIT_LEASE } Wait;

#define WAIT_FOR(wait, call) do { begin_wait(wait); call; pgstat_report_wait_end(); } while (0)

extern void set_up_waits(void);
extern void begin_wait(Wait);
extern bool is_interrupted(void);
extern bool must_repeat(Failure);
extern void begin_read(void);
extern void show_replayed(void);

#endif
