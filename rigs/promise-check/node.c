// A database node that records every call, and its answer, in a mapped file that outlives a kill.
// Usage: node MODE ID SEED RECORD_FILE BOARD_FILE, with ONECOPY_CLUSTER set. SIGUSR1 ends the calls; the node then idles.
// MODE is pool, sharer or owner (engines), doomed (keeps writes in flight), visitor (connects again and again),
// reader (reads blocks that nobody writes), fill or sweep (every block, once), or tenant (some calls, and then it exits).
// With $MEMBER the last three use only that volume of a family, and record it as $LIFE if that is set.
// $THREADS, $CACHE (blocks) and $PACE (microseconds between a thread's calls) shape the load. $CORES is the number of
// cores that the library sees, which sets its lanes. The board is memory that all nodes share, so that one can aim at
// the blocks that another is about to read, or has just given up on.
// The declarations below are those of onecopy.h, ABI 1.
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef uint64_t u64;
typedef uint32_t u32;
typedef struct { u64 cache_bytes; u32 timeout_ms; const char *label; } Options;
typedef struct { Options node; u32 access; void *on_recall, *context; } EngineOptions;
typedef struct { u64 version, grant; int source; } Answer;
typedef struct { u32 placement; bool conditional; u64 version; } WriteOptions;
typedef struct { u64 tag; u32 operation; u64 block; const void *bytes; WriteOptions options; } Request;
typedef struct { u64 tag; int status; Answer answer; void *page; } Completion;
u32 onecopy_abi_version(void);
const char *onecopy_last_error(void);
const void *onecopy_page_bytes(void *);
void onecopy_page_release(void *), onecopy_volume_free(void *), onecopy_queue_free(void *), onecopy_engine_free(void *);
int onecopy_connect(const char *, Options *, void **), onecopy_volume_open(void *, const char *, void **);
void onecopy_client_free(void *);
u64 onecopy_volume_blocks(void *);
int onecopy_read(void *, u64, void **, Answer *), onecopy_scan(void *, u64, void **, Answer *);
int onecopy_write(void *, u64, const void *, WriteOptions *, Answer *), onecopy_discard(void *, u64, u64);
int onecopy_evict(void *, u64), onecopy_volume_queue(void *, size_t, void **), onecopy_engine_queue(void *, size_t, void **);
int onecopy_queue_submit(void *, Request *), onecopy_queue_next(void *, u32, Completion *), onecopy_queue_descriptor(void *, int *);
int onecopy_engine_open(const char *, const char *, EngineOptions *, void **), onecopy_engine_detach(void *);
int onecopy_engine_take(void *, u64, void *, Answer *), onecopy_engine_read_uncached(void *, u64, void *, Answer *);
int onecopy_engine_claim(void *, u64, Answer *);
int onecopy_engine_write(void *, u64, const void *, WriteOptions *, Answer *), onecopy_engine_discard(void *, u64, u64);
bool onecopy_engine_evict(void *, u64, const void *, bool), onecopy_engine_release(void *, u64);
bool onecopy_engine_holds(void *, u64);
int onecopy_engine_lease(void *, u64 *);
int onecopy_update(void *, u64, int (*)(void *, void *), void *, Answer *);
int onecopy_settle(void *), onecopy_engine_settle(void *);
int onecopy_volume_with_timeout(void *, u64, void **), onecopy_engine_with_timeout(void *, u64, void **);
int onecopy_queue_submit_within(void *, Request *, u64);

enum { OK = 0, UNKNOWN_VOLUME = 2, CONFLICT = 4, UNAVAILABLE, OUTCOME_UNKNOWN, ATTACHED = 9, SUPERSEDED, QUEUE_FULL, EMPTY, PENDING = 255 };
enum { EXCLUSIVE, TAKE_OVER, SHARED };
enum { ENDED, LAPSED, LIVE };
enum { KEEP, TO_RAM, UNCACHED };
enum { LOCAL = 1 };
// The next four are as in record.py.
enum { READ = 1, SCAN, DECLINE, WRITE, WRITE_IF, UPDATE, DISCARD, CLAIM, EVICT, ATTACH, DETACH, CONNECT, SETTLE, STALL, HOLD, MISCOUNT, CLOSE };
enum { POOL, QUEUE, RUN, ENGINE, BUFFER, SWEEP };
enum { ABANDONED = 1, SLOW = 2, SHOWN_TORN = 4, PIPELINED = 8, CHANGED = 16, REPEATED = 32 };
enum { MAIN, COLD, ELASTIC, OWNED, TEMP };  // the n-th volume called "temp" is TEMP + n, and has TEMP_BLOCKS + n blocks
// The last LOG_BLOCKS of MAIN are quiet: they get only writes that may be late, and the answers to those.
enum { WORDS = 1024, MAIN_BLOCKS = 3072, LOG_BLOCKS = 96, LOG = MAIN_BLOCKS - LOG_BLOCKS, TEMP_BLOCKS = 128 };
// COLD has PRIVATE_BLOCKS more than BLOCKS says, which only the reader touches.
enum { PRIVATE_BLOCKS = 1024, STRIPE = 16 };
enum { ROOT = 1000 };  // of MAIN, as in record.py
// A volume from FAMILY on is called v and its number. They get each other's blocks, so all have one pattern of bytes.
enum { FAMILY = 1000, FAMILY_BLOCKS = 768, MEMBERS = 6 };
enum { BUFFERS = 24, DEPTH = 2048, CAPACITY = 1 << 21, HASTES = 8, RING = 16, PATIENT = 30000000 };
static const char *NAMES[] = {"main", "cold", "elastic", "owned", "temp"};
static const u32 BLOCKS[] = {MAIN_BLOCKS, 1024, 256, 256, TEMP_BLOCKS};
static u32 TIMEOUTS[HASTES] = {PATIENT, 0, 100, 300, 1000, 5000, 50000, 400000};  // microseconds
#define TORN UINT64_MAX
#define MAGIC 0x6b636f6c62747365ull
#define UPDATED (1ull << 31)

typedef struct {
  u64 start, sent, end, value, version, expected, expected_version;
  u32 client, timeout;
  uint16_t volume, block;
  uint8_t thread, kind, via, status, source, flags, runs, padding[5];
} Record;
enum { FLAT_OUT = 1, ALL_HOT = 2, DEEP = 4, IDLE = 8, ON_ROOT = 16 };  // a board's storm
typedef struct { atomic_uint storm, alarm, wanted[RING], given_up[RING], given_ups, family[MEMBERS]; } Board;
typedef struct { void *with[HASTES]; u32 volume; } Handles;
typedef struct { u64 random, written, phase_end; u32 client, thread, via, pace; } Actor;
typedef struct { bool full; u32 block; u64 grant, version, words[WORDS]; } Buffer;

static Record *records;
static Board *board;
static atomic_uint recorded, lately_read[RING];
static volatile sig_atomic_t stopping;
static void *client;
static const char *cluster;
static u32 node;
static u64 seed;

static u32 setting(const char *name, u32 otherwise) { return getenv(name) ? (u32)atoi(getenv(name)) : otherwise; }

int sched_getaffinity(pid_t pid, size_t size, cpu_set_t *set) {
  (void)pid;
  CPU_ZERO_S(size, set);
  for (u32 i = 0; i < setting("CORES", 4); i++) CPU_SET_S(i, size, set);
  return 0;
}

static u64 now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000ull + t.tv_nsec;
}

static u64 mix(u64 x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9ull;
  x = (x ^ x >> 27) * 0x94d049bb133111ebull;
  return x ^ x >> 31;
}

static u32 below(Actor *a, u32 n) { return mix(a->random += 0x9e3779b97f4a7c15ull) % n; }

// A client is one connection to the cluster. A process that attaches many times is many clients.
static Actor actor(u32 session, u32 thread, u32 via) {
  u32 id = node * 256 + session;
  return (Actor){.random = mix(mix(seed) + id * 256 + thread), .client = id, .thread = thread, .via = via};
}

// Traffic is uneven: a thread changes its pace now and then, between short bursts and near silence.
static void rest(Actor *a, u32 weight) {
  if (now() > a->phase_end) {
    u32 dice = below(a, 10), usual = setting("PACE", 3000);
    a->pace = dice < 2 ? 0 : dice < 8 ? usual : usual * 10;
    a->phase_end = now() + 1000ull * (a->pace ? below(a, 1500000) : below(a, 30000));
  }
  if (a->pace && !(board->storm & FLAT_OUT)) usleep(below(a, 2 * a->pace * weight));
}

static void wait_while_idle(void) {
  while (board->storm & IDLE && !stopping) usleep(10000);
}

static u32 blocks_of(u32 volume) { return volume >= FAMILY ? FAMILY_BLOCKS : BLOCKS[volume < TEMP ? volume : TEMP]; }

// Six very hot blocks, 64 warm ones, those that a reader is about to want, and all the rest.
static u32 pick(Actor *a, u32 volume) {
  u32 n = volume == MAIN ? LOG : blocks_of(volume), dice = board->storm & ALL_HOT ? 0 : below(a, 100);
  return (dice < 15 ? below(a, 6) * 83 : dice < 45 ? below(a, 64) * 37 : dice < 60 ? board->wanted[below(a, RING)] : below(a, n)) % n;
}

static u32 haste(Actor *a, u32 percent) { return below(a, 100) < percent ? 1 + below(a, HASTES - 1) : 0; }

// A quarter of the pages do not compress, and the others to a half, a quarter or almost nothing.
static void fill(const Record *r, u64 value, u64 *words) {
  u64 key = mix(mix(value) + ((u64)(r->volume < FAMILY ? r->volume : FAMILY) << 40) + ((u64)r->block << 16));
  static const int PLAIN[] = {32, 14, 6, 0};
  for (int i = 2; i < WORDS; i++) words[i] = i % 32 < PLAIN[key % 4] || i % 256 == 255 ? mix(key + i) : key % 8 < 4 ? 0 : key;
  words[0] = value, words[1] = MAGIC;
}

static u64 decode(const Record *r, const u64 *words) {
  u64 right[WORDS] = {0};
  if (words[0]) fill(r, words[0], right);
  return memcmp(words, right, sizeof right) ? TORN : words[0];
}

static u64 fresh_value(Actor *a) { return (u64)a->client << 40 | (u64)a->thread << 32 | ++a->written; }

static Record *begin(Actor *a, int kind, u32 volume, u32 block, u32 hurry, const Record *seen) {
  u32 slot = recorded++;
  if (slot > CAPACITY - 65536) stopping = 1;
  Record *r = &records[slot];
  *r = (Record){.volume = volume, .block = block, .client = a->client, .thread = a->thread, .kind = kind, .via = a->via,
                .timeout = TIMEOUTS[hurry], .status = PENDING};
  if (kind == WRITE || kind == WRITE_IF) r->value = fresh_value(a);
  if (seen) r->expected = seen->value, r->expected_version = seen->version;
  atomic_thread_fence(memory_order_seq_cst);
  r->start = now();
  return r;
}

static _Thread_local bool must_reopen;

static int finish(Record *r, int status, const Answer *answer, const void *bytes) {
  r->end = now();
  if (status == OK && answer) r->version = answer->version, r->source = answer->source;
  if (status == OK && bytes) r->value = decode(r, bytes);
  atomic_thread_fence(memory_order_seq_cst);
  r->status = status, must_reopen |= status == SUPERSEDED;
  bool hurried = r->timeout < PATIENT && (status == UNAVAILABLE || status == OUTCOME_UNKNOWN);
  if (status >= UNAVAILABLE && status != ATTACHED && status != SUPERSEDED && !hurried)
    fprintf(stderr, "%.3f kind %d volume %d block %d: %d %s\n", r->end / 1e9, r->kind, r->volume, r->block, status, onecopy_last_error());
  if (status == OUTCOME_UNKNOWN && r->volume == MAIN) board->given_up[board->given_ups++ % RING] = r->block;
  return status;
}

// Notes each time that this process did not run for 50 ms, so that a busy machine is not taken for a slow cluster.
static void *watch_for_stalls(void *unused) {
  Actor a = actor(0, 255, POOL);
  for (u64 before = now(), after; recorded < CAPACITY - 1024; before = after) {
    usleep(10000);
    if ((after = now()) - before < 60000000) continue;
    Record *r = begin(&a, STALL, 0, 0, 0, NULL);
    r->start = before, finish(r, OK, NULL, NULL);
  }
  return unused;
}

// ---- A pool's calls

static void close_volume(Handles *h) {
  for (int i = 0; i < HASTES; i++) onecopy_volume_free(h->with[i]), h->with[i] = NULL;
}

static bool open_volume(Handles *h, u32 name) {
  if (h->with[0]) return true;
  char member[16];
  snprintf(member, sizeof member, "v%u", name);
  if (onecopy_volume_open(client, name < FAMILY ? NAMES[name] : member, &h->with[0]) != OK) return usleep(20000), false;
  u64 blocks = onecopy_volume_blocks(h->with[0]);
  if (name == TEMP && blocks < TEMP_BLOCKS) return close_volume(h), false;  // deleted before its size was read
  h->volume = name == TEMP ? TEMP + blocks - TEMP_BLOCKS : setting("LIFE", name);
  for (int i = 1; i < HASTES; i++) onecopy_volume_with_timeout(h->with[0], TIMEOUTS[i], &h->with[i]);
  return true;
}

static _Thread_local void *kept;

// Now and then it keeps the page, and compares it again when it keeps the next.
static Record *pool_read(Actor *a, Handles *h, int kind, u32 block, u32 hurry) {
  static _Thread_local Record *kept_as;
  Answer answer;
  void *page = NULL;
  Record *r = begin(a, kind, h->volume, block, hurry, NULL);
  int status = (kind == READ ? onecopy_read : onecopy_scan)(h->with[hurry], block, &page, &answer);
  if (finish(r, status, &answer, status == OK ? onecopy_page_bytes(page) : NULL) != OK) return r;
  if (kind == READ && h->volume == MAIN && a->via == POOL) lately_read[below(a, RING)] = block;
  if (below(a, 50)) return onecopy_page_release(page), r;
  if (kept) finish(begin(a, HOLD, kept_as->volume, kept_as->block, 0, kept_as), OK, NULL, onecopy_page_bytes(kept));
  onecopy_page_release(kept), kept = page, kept_as = r;
  return r;
}

static int pool_write(Actor *a, Handles *h, u32 block, u32 hurry, const Record *seen) {
  u64 words[WORDS];
  Answer answer;
  WriteOptions options = {below(a, 3), seen != NULL, seen ? seen->version : 0};
  Record *r = begin(a, seen ? WRITE_IF : WRITE, h->volume, block, hurry, seen);
  fill(r, r->value, words);
  return finish(r, onecopy_write(h->with[hurry], block, words, &options, &answer), &answer, NULL);
}

typedef struct { Actor *a; Record *r; u32 nap; } Change;

// Each run writes a value of its own, so the record shows it if any but the last one counts.
static int change(void *context, void *bytes) {
  Change *c = context;
  u64 shown = decode(c->r, bytes);
  bool decline = !below(c->a, 6);
  c->r->runs += c->r->runs < 255, c->r->flags |= shown == TORN ? SHOWN_TORN : 0;
  c->r->kind = DECLINE;
  atomic_thread_fence(memory_order_seq_cst);
  c->r->expected = shown, c->r->value = decline ? shown : fresh_value(c->a) | UPDATED;
  atomic_thread_fence(memory_order_seq_cst);
  if (!decline) c->r->kind = UPDATE;
  fill(c->r, decline ? fresh_value(c->a) | UPDATED : c->r->value, bytes);
  if (c->nap) usleep(c->nap);
  return !decline;
}

static int pool_update(Actor *a, Handles *h, u32 block, u32 hurry) {
  Answer answer;
  u32 dice = below(a, 1000);
  Change c = {a, begin(a, DECLINE, h->volume, block, hurry, NULL), dice < 2 ? 90000 + below(a, 60000) : dice < 30 ? below(a, 8000) : 0};
  c.r->flags = dice < 2 ? SLOW : 0;
  return finish(c.r, onecopy_update(h->with[hurry], block, change, &c, &answer), &answer, NULL);
}

// A range that fails may have been discarded in part, so the outcome for each of its blocks is unknown.
static int discard(Actor *a, int (*call)(void *, u64, u64), Handles *h, u32 first, u32 count, u32 hurry) {
  Record *rs[32];
  for (u32 i = 0; i < count; i++) rs[i] = begin(a, DISCARD, h->volume, first + i, hurry, NULL);
  int status = call(h->with[hurry], first, first + count);
  for (u32 i = 0; i < count; i++) finish(rs[i], status == OK || count == 1 ? status : OUTCOME_UNKNOWN, NULL, NULL);
  return status;
}

static void settle(Actor *a, int (*call)(void *), Handles *h, u32 hurry) {
  Record *r = begin(a, SETTLE, h->volume, 0, hurry, NULL);
  finish(r, call(h->with[hurry]), NULL, NULL);
}

static int mixed_call(Actor *a, Handles *h) {
  u32 block = pick(a, h->volume), dice = below(a, 1000), hurry = haste(a, a->thread % 3 ? 3 : 40);
  if (dice < 450) return pool_read(a, h, READ, block, hurry)->status;
  if (dice < 530) return pool_read(a, h, SCAN, block, hurry)->status;
  if (dice < 660) return pool_write(a, h, block, hurry, NULL);
  if (dice < 780) return pool_update(a, h, block, hurry);
  if (dice < 860) {
    int status = CONFLICT;
    for (int tries = 0; status == CONFLICT && tries < 5; tries++) {
      Record *seen = pool_read(a, h, READ, block, 0);
      status = seen->status == OK ? pool_write(a, h, block, hurry, seen) : seen->status;
    }
    return status;
  }
  if (dice < 880) return discard(a, onecopy_discard, h, block, 1, hurry);
  if (dice < 882 && h->volume == MAIN && block + 24 < LOG) return discard(a, onecopy_discard, h, block, 24, hurry);
  Record *r = begin(a, EVICT, h->volume, block, 0, NULL);
  return finish(r, onecopy_evict(h->with[0], block), NULL, NULL);
}

// Neighbouring blocks, either way and with gaps. Other nodes are told to write what this one will read next.
static int run(Actor *a, Handles *h) {
  int n = h->volume == MAIN ? LOG : blocks_of(h->volume), block = below(a, n), status = OK;
  int step = (below(a, 4) ? 1 : -1) * (below(a, 5) ? 1 : 2), kind = below(a, 2) ? READ : SCAN, nap = below(a, 3) * 500;
  u32 via = a->via, hasty = below(a, 4) ? 0 : 15;
  a->via = RUN;
  for (int left = 40 + below(a, 100); left && block >= 0 && block < n && !stopping && !status; left--, block += step) {
    u32 soon = (block + step * (2 + (int)below(a, 10)) + n) % n;
    wait_while_idle();
    board->wanted[below(a, RING)] = soon;
    status = pool_read(a, h, kind, block, haste(a, hasty))->status;
    status = hasty && status == UNAVAILABLE ? OK : status;
    if (h->volume != COLD && !below(a, 30)) pool_write(a, h, soon, haste(a, 20), NULL);
    if (nap) usleep(below(a, 300) ? below(a, 2 * nap) : below(a, 1500000));
  }
  a->via = via;
  return status;
}

static void main_volume(Actor *a, Handles *h) { rest(a, 1), mixed_call(a, h); }

static void hot_rows(Actor *a, Handles *h) { rest(a, 2), pool_update(a, h, below(a, 2) * 83, haste(a, 10)); }

static void runs(Actor *a, Handles *h) { usleep(below(a, 200000)), run(a, h); }

static void other_volumes(Actor *a, Handles *unused) {
  static _Thread_local Handles handles[TEMP + 1];
  u32 dice = below(a, 100), name = dice < 1 ? COLD : dice < 55 ? ELASTIC : dice < 90 ? TEMP : OWNED;
  Handles *h = &handles[name];
  (void)unused, rest(a, 1);
  if (!open_volume(h, name)) return;
  int status = name == COLD || !below(a, 100) ? run(a, h) : mixed_call(a, h);
  if (name == TEMP && status == UNKNOWN_VOLUME && !below(a, 20)) close_volume(h);
}

// With no time to wait, so it goes on asking this node's own cache while every other thread waits.
static void own_cache(Actor *a, Handles *h) {
  usleep(below(a, 6000));
  pool_read(a, h, READ, lately_read[below(a, RING)], 1);
}

// As with an index's root, all nodes read one block without a pause, and each changes it about once a second.
static void *root_thread(void *unused) {
  Actor a = actor(0, 253, POOL);
  Handles h = {0};
  for (u64 due = 0; !stopping;) {
    while (!(board->storm & ON_ROOT) && !stopping) usleep(20000);
    if (!open_volume(&h, MAIN)) continue;
    Record *seen = pool_read(&a, &h, below(&a, 8) ? READ : SCAN, ROOT, 0);
    if (seen->end - seen->start < 200000) usleep(100);  // keeps the record small
    if (seen->status != OK || now() < due) continue;
    u32 dice = below(&a, 8);
    if (dice < 5) pool_write(&a, &h, ROOT, haste(&a, 20), dice < 2 ? seen : NULL);
    else if (dice < 7) pool_update(&a, &h, ROOT, 0);
    else discard(&a, onecopy_discard, &h, ROOT, 1, 0);
    due = now() + 1000000ull * below(&a, 2500);
  }
  return unused;
}

// Gives writes up early, and then reads or overwrites the block, or leaves that to the other nodes.
static void gambler(Actor *a, Handles *h) {
  u32 block = LOG + below(a, LOG_BLOCKS), hurry = haste(a, 100), dice = below(a, 10);
  rest(a, 6);
  int status = dice < 7 ? pool_write(a, h, block, hurry, NULL) : dice < 9 ? pool_update(a, h, block, hurry)
                                                                        : discard(a, onecopy_discard, h, block, 1, hurry);
  if (status == OUTCOME_UNKNOWN && below(a, 2)) pool_read(a, h, READ + below(a, 2), block, 0);
}

// Follows the writes that others gave up, and all of the log after a node was killed.
static void standby(Actor *a, Handles *h) {
  static _Thread_local u32 alarm, seen;
  usleep(below(a, 20000));
  if (alarm != board->alarm) {
    alarm = board->alarm;
    bool settled = below(a, 2);
    if (settled) settle(a, onecopy_settle, h, 0);
    for (u32 block = LOG; block < MAIN_BLOCKS; block++)
      settled || block % 2 ? pool_read(a, h, READ, block, 0)->status : pool_write(a, h, block, 0, NULL);
  }
  u32 block = seen != board->given_ups ? board->given_up[((seen = board->given_ups) - 1) % RING] : LOG + below(a, LOG_BLOCKS);
  u32 dice = below(a, 100);
  if (dice < 10) settle(a, onecopy_settle, h, haste(a, 20));
  else if (dice < 20) pool_write(a, h, block, 0, NULL);
  else if (dice < 22) discard(a, onecopy_discard, h, block, 1, 0);
  pool_read(a, h, READ + below(a, 2), block, 0);
}

// ---- Queues, of a pool or an engine

static void submit(Actor *a, void *queue, Record *r, u32 placement) {
  u64 words[WORDS];
  if (r->value) fill(r, r->value, words);
  u32 operation = r->kind == READ ? 0 : r->kind == SCAN ? 1 : r->kind == DISCARD ? 3 : 2;
  Request request = {(u64)r, operation, r->block, words, {placement, r->kind == WRITE_IF, r->expected_version}};
  int status = r->timeout < PATIENT ? onecopy_queue_submit_within(queue, &request, r->timeout) : onecopy_queue_submit(queue, &request);
  r->sent = now();
  if (status != OK) finish(r, status, NULL, NULL), finish(begin(a, MISCOUNT, r->volume, r->block, 0, NULL), OK, NULL, NULL);
}

// Waits in the library, or on the descriptor as an event loop does. A completion that the descriptor hides is late by 2 s.
static Record *collect(Actor *a, void *queue, bool by_descriptor) {
  Completion c;
  struct pollfd ready = {.events = POLLIN};
  while (onecopy_queue_next(queue, by_descriptor ? 0 : 100000, &c) != OK)
    if (by_descriptor && onecopy_queue_descriptor(queue, &ready.fd) == OK) poll(&ready, 1, 2000);
  Record *r = (Record *)c.tag;
  if (r->status != PENDING) finish(begin(a, MISCOUNT, r->volume, r->block, 0, NULL), OK, NULL, NULL);
  else finish(r, c.status, &c.answer, c.page ? onecopy_page_bytes(c.page) : NULL);
  onecopy_page_release(c.page);
  return r;
}

// A mixed batch, or up to 100 requests for one block, or more for one stripe than a shard takes at once.
// An engine's leaves no grant. C cancels by freeing the queue.
static void batch(Actor *a, void **queue, u32 volume, u32 block, bool engine) {
  static _Thread_local Record seen;
  Record *rs[DEPTH];
  bool one_block = engine || !below(a, 4), abandon = !engine && !below(a, 40), by_descriptor = below(a, 2);
  u32 count = 1 + below(a, one_block && !below(a, 6) ? 100 : 12), hasty = below(a, 3) ? 0 : 30, via = a->via, done = 0;
  bool deep = board->storm & DEEP && !engine && !below(a, 3);
  if (deep) count = 1 + below(a, DEPTH), abandon = false;
  a->via = QUEUE;
  for (u32 i = 0; i < count; i++) {
    u32 dice = below(a, 100), reads = deep ? 5 : one_block ? 20 : 55;
    int kind = dice < reads ? (engine || dice % 5 == 0 ? SCAN : READ) : dice < 88 ? WRITE : dice < 95 ? WRITE_IF : DISCARD;
    if (!one_block && below(a, 4)) block = kind == WRITE_IF ? seen.block : pick(a, volume);
    if (deep) block = 80 + below(a, 16);
    if (kind == WRITE_IF && (!seen.start || seen.block != block || seen.volume != volume)) kind = WRITE;
    Record *r = rs[i] = begin(a, kind, volume, block, haste(a, hasty), kind == WRITE_IF ? &seen : NULL);
    r->flags = (one_block ? PIPELINED : 0) | (abandon ? ABANDONED : 0);
    submit(a, *queue, r, engine ? TO_RAM + below(a, 2) : below(a, 3));
    Completion c;
    if (!below(a, deep ? 100 : 8) && onecopy_queue_next(*queue, 0, &c) == OK) {  // sends what there is, so that later requests find it in flight
      finish((Record *)c.tag, c.status, &c.answer, c.page ? onecopy_page_bytes(c.page) : NULL), done++;
      onecopy_page_release(c.page);
    }
  }
  for (; done < count && !abandon; done++) collect(a, *queue, by_descriptor);
  for (u32 i = 0; i < count; i++)
    if (rs[i]->status == OK && rs[i]->kind != DISCARD) seen = *rs[i];
  Completion extra;
  if (abandon) onecopy_queue_free(*queue), *queue = NULL;
  else if (onecopy_queue_next(*queue, 0, &extra) != EMPTY) finish(begin(a, MISCOUNT, volume, block, 0, NULL), OK, NULL, NULL);
  a->via = via;
}

static void batches(Actor *a, Handles *h) {
  static _Thread_local void *queue;
  rest(a, 10);
  if (!queue && onecopy_volume_queue(h->with[0], DEPTH, &queue) != OK) abort();
  batch(a, &queue, MAIN, pick(a, MAIN), false);
}

static void member_call(Actor *a, Handles *h) {
  u32 dice = below(a, 300);
  void *queue;
  if (dice == 0) run(a, h);
  else if (dice > 15) mixed_call(a, h);
  else if (onecopy_volume_queue(h->with[0], DEPTH, &queue) == OK) batch(a, &queue, h->volume, pick(a, h->volume), false), onecopy_queue_free(queue);
}

// Uses the volumes that the board names, so that one cache has a parent's blocks beside its clones'. The first is the root.
static void *family_thread(void *number) {
  Actor a = actor(0, 240 + (uintptr_t)number, POOL);
  Handles handles[MEMBERS] = {0};
  while (!stopping) {
    u32 slot = below(&a, MEMBERS), volume = board->family[slot];
    if (handles[slot].volume != volume) close_volume(&handles[slot]);
    if (!board->family[0]) usleep(50000);
    else if (volume && open_volume(&handles[slot], volume)) member_call(&a, &handles[slot]), rest(&a, 1), wait_while_idle();
    if (must_reopen) close_volume(&handles[slot]), must_reopen = false;
  }
  return NULL;
}

static int tenant(void) {
  Actor a = actor(0, 0, POOL);
  Handles h = {0};
  if (!open_volume(&h, setting("MEMBER", 0))) return fprintf(stderr, "%s\n", onecopy_last_error()), 1;
  for (u32 left = below(&a, 300); left; left--) mixed_call(&a, &h);
  return onecopy_page_release(kept), close_volume(&h), 0;
}

// Sends writes of the log at a steady pace, whether or not any is answered, until it is killed.
static void doomed(Handles *h) {
  Actor a = actor(0, 0, QUEUE);
  void *queue;
  if (onecopy_volume_queue(h->with[0], DEPTH, &queue) != OK) abort();
  for (u32 in_flight = 0, n = 0; !stopping; n++, usleep(below(&a, 4000))) {
    if (in_flight < 128) submit(&a, queue, begin(&a, n % 16 ? WRITE : DISCARD, MAIN, LOG + below(&a, LOG_BLOCKS), 0, NULL), below(&a, 3)), in_flight++;
    for (Completion c; onecopy_queue_next(queue, 0, &c) == OK; in_flight--) finish((Record *)c.tag, c.status, &c.answer, NULL);
    if (n == 100) puts("writing"), fflush(stdout);
  }
}

static u64 cache_bytes(void) { return setting("CACHE", 96) * 8192ull + 1; }  // as zero would be the default

static void connect_as(Actor *a, const char *label) {
  for (int status = UNAVAILABLE; status != OK && !stopping; usleep(status == OK ? 0 : 100000)) {
    Record *r = begin(a, CONNECT, MAIN, 0, 0, NULL);
    status = finish(r, onecopy_connect(cluster, &(Options){cache_bytes(), 0, label}, &client), NULL, NULL);
  }
}

// Connects, works a little, and frees its handles while writes are in flight. The last free must wait for those.
static void visitor(void) {
  for (u32 session = 0; !stopping && session < 256; session++) {
    Actor a = actor(session, 0, POOL);
    Handles h = {0};
    void *queue;
    Completion c;
    connect_as(&a, "visitor");
    if (client && open_volume(&h, MAIN) && onecopy_volume_queue(h.with[0], DEPTH, &queue) == OK) {
      for (u32 left = below(&a, 60); left; left--) mixed_call(&a, &h);
      a.via = QUEUE;
      for (u32 left = 1 + below(&a, 40), block = 0; left; left--) {
        Record *r = begin(&a, WRITE, MAIN, block = below(&a, 2) ? block : pick(&a, MAIN), 0, NULL);
        r->flags = ABANDONED, submit(&a, queue, r, below(&a, 3));
        if (!below(&a, 20) && onecopy_queue_next(queue, 0, &c) == OK) finish((Record *)c.tag, c.status, &c.answer, NULL);
      }
      onecopy_queue_free(queue);
    }
    Record *r = begin(&a, CLOSE, MAIN, 0, 0, NULL);
    onecopy_page_release(kept), close_volume(&h), onecopy_client_free(client), kept = client = NULL;
    finish(r, OK, NULL, NULL), usleep(below(&a, 1000000)), wait_while_idle();
  }
}

static int every_block(bool write) {
  Actor a = actor(0, 0, SWEEP);
  int failed = 0;
  for (u32 name = setting("MEMBER", MAIN); name <= setting("MEMBER", setting("LAST_VOLUME", TEMP)); name++) {
    u32 blocks = blocks_of(name) / (write && name >= FAMILY ? 2 : 1);  // so that clones also inherit blocks with no data
    Handles h = {0};
    void *queue;
    if (!open_volume(&h, name) || onecopy_volume_queue(h.with[0], DEPTH, &queue) != OK) return fprintf(stderr, "%s\n", onecopy_last_error()), 1;
    for (u32 i = 0; i < blocks + 32; i++) {  // from the end, where the log is
      if (i < blocks) submit(&a, queue, begin(&a, write ? WRITE : SCAN, h.volume, blocks - 1 - i, 0, NULL), below(&a, 3));
      if (i >= 32) failed |= collect(&a, queue, false)->status;
    }
    onecopy_queue_free(queue), close_volume(&h);
  }
  return failed != 0;
}

static void *pool_thread(void *number) {
  static void (*const ROLES[])(Actor *, Handles *) = {main_volume, batches, main_volume, runs, other_volumes, standby, hot_rows,
                                                      gambler, own_cache, main_volume, hot_rows, main_volume, batches, hot_rows};
  Actor a = actor(0, (uintptr_t)number, POOL);
  Handles h = {0};
  for (; !stopping; wait_while_idle())
    if (open_volume(&h, MAIN)) ROLES[a.thread % (sizeof ROLES / sizeof *ROLES)](&a, &h);
  return NULL;
}

// Thread 0 misses. Thread 1 hits with no time to wait, on blocks that nobody takes from it, so it shows each lapse of a lease.
static void *reader_thread(void *number) {
  Actor a = actor(0, (uintptr_t)number, POOL);
  Handles h = {0};
  for (; !stopping; usleep(below(&a, 10000))) {
    wait_while_idle();
    if (!open_volume(&h, COLD)) continue;
    u32 own = BLOCKS[COLD] + STRIPE * below(&a, PRIVATE_BLOCKS / STRIPE);
    if (a.thread == 0) pool_read(&a, &h, SCAN, below(&a, BLOCKS[COLD]), 0);
    else if (pool_read(&a, &h, READ, own, 1)->status != OK) pool_read(&a, &h, READ, own, 0);
  }
  return NULL;
}

// ---- Engines

// Some buffers are changed before they are evicted, and some notices are given again much later, with the old bytes.
static void give_up(Actor *a, Handles *h, Buffer *b) {
  static _Thread_local Buffer old;
  bool had = b->full && b->grant;
  u32 dice = below(a, 100);
  b->full = false;
  if (!had) return;
  Record *r = begin(a, EVICT, h->volume, b->block, 0, NULL);
  if (dice < 10) b->words[2 + below(a, WORDS - 2)] ^= 1ull << below(a, 64), r->flags = CHANGED;
  if (dice >= 88) onecopy_engine_release(h->with[0], b->grant);
  else onecopy_engine_evict(h->with[0], b->grant, b->words, dice % 8 == 1);
  finish(r, OK, NULL, NULL);
  if (below(a, 10)) return;
  if (old.grant && old.version == a->client) {
    r = begin(a, EVICT, h->volume, old.block, 0, NULL), r->flags = REPEATED;
    r->value = onecopy_engine_evict(h->with[0], old.grant, old.words, false);
    finish(r, OK, NULL, NULL);
  }
  old = *b, old.version = a->client;
}

// One step of a small buffer manager. A hit in its own buffers is recorded as a read.
static int engine_step(Actor *a, Handles *h, Buffer *buffers, u32 block, u32 dice, bool shared) {
  Buffer *b = &buffers[block % BUFFERS];
  u32 volume = h->volume, hurry = haste(a, 5);
  Answer answer;
  if (b->block != block) give_up(a, h, b);
  if (dice < 65 && b->full) {
    u64 start = now();
    int lease = shared ? LIVE : onecopy_engine_lease(h->with[0], NULL);
    if (lease != LIVE) return lease == ENDED ? SUPERSEDED : OK;
    if (!shared || onecopy_engine_holds(h->with[0], b->grant)) {
      Record *r = begin(a, READ, volume, block, 0, NULL);
      r->start = start, r->via = BUFFER;
      return finish(r, OK, &(Answer){.version = b->version, .source = LOCAL}, b->words);
    }
  }
  Record seen = {.value = b->words[0], .version = b->version}, *r;
  bool conditional = b->full && dice % 2;
  int status;
  b->full = false;
  if (dice >= 98) return discard(a, onecopy_engine_discard, h, block, 1, hurry);
  if (dice >= 96) {
    void *queue;
    if (onecopy_engine_queue(h->with[0], DEPTH, &queue) == OK) batch(a, &queue, volume, block, true), onecopy_queue_free(queue);
    return OK;
  }
  if (dice < 65) {
    r = begin(a, dice < 55 ? READ : SCAN, volume, block, hurry, NULL);
    status = (dice < 55 ? onecopy_engine_take : onecopy_engine_read_uncached)(h->with[hurry], block, b->words, &answer);
    b->full = finish(r, status, &answer, b->words) == OK && dice < 55;
  } else {
    if (dice < 70) r = begin(a, CLAIM, volume, block, hurry, NULL), finish(r, onecopy_engine_claim(h->with[hurry], block, &answer), &answer, NULL);
    WriteOptions options = {below(a, 3), conditional, seen.version};
    r = begin(a, conditional ? WRITE_IF : WRITE, volume, block, hurry, conditional ? &seen : NULL);
    fill(r, r->value, b->words);
    status = onecopy_engine_write(h->with[hurry], block, b->words, &options, &answer);
    b->full = finish(r, status, &answer, NULL) == OK && options.placement == KEEP;
  }
  if (b->full) b->block = block, b->grant = answer.grant, b->version = answer.version;
  if (shared && !b->grant) b->full = false;
  return status;
}

static void engine_work(Actor *a, Handles *h, u64 until, bool shared) {
  Buffer *buffers = calloc(BUFFERS, sizeof *buffers);
  for (int status = OK; !stopping && now() < until && status != SUPERSEDED; rest(a, 1)) {
    wait_while_idle();
    u32 block = pick(a, h->volume), dice = below(a, 300), n = h->volume == MAIN ? LOG : BLOCKS[h->volume];
    if (dice == 0) settle(a, onecopy_engine_settle, h, 0);
    if (dice < 100 && buffers[dice % BUFFERS].full) block = buffers[dice % BUFFERS].block;
    if (dice > 3) status = engine_step(a, h, buffers, block, below(a, 100), shared);
    else for (u32 left = 50, kind = below(a, 2) * 60; left && block < n && status != SUPERSEDED; left--, block++) {
      u32 soon = board->wanted[below(a, RING)] = (block + 2 + below(a, 10)) % n;
      status = engine_step(a, h, buffers, block, kind, shared);
      if (!below(a, 15)) status = engine_step(a, h, buffers, soon, 80, shared);
    }
  }
  free(buffers);
}

static bool open_engine(Actor *a, Handles *h, u32 volume, u32 access) {
  EngineOptions options = {{cache_bytes(), 0, "engine"}, access, NULL, NULL};
  Record *r = begin(a, access == SHARED ? CONNECT : ATTACH, h->volume = volume, 0, 0, NULL);
  if (finish(r, onecopy_engine_open(cluster, NAMES[volume], &options, &h->with[0]), NULL, NULL) != OK) return false;
  for (int i = 1; i < HASTES; i++) onecopy_engine_with_timeout(h->with[0], TIMEOUTS[i], &h->with[i]);
  return true;
}

static Handles shared_engine;

static void *sharer_thread(void *number) {
  Actor a = actor(0, (uintptr_t)number, ENGINE);
  return engine_work(&a, &shared_engine, UINT64_MAX, true), NULL;
}

// Each attachment ends by a detach, as in a crash, or by being superseded.
static void owner(void) {
  for (u32 session = 0; !stopping && session < 256; session++) {
    Actor a = actor(session, 0, ENGINE);
    Handles h = {0};
    if (open_engine(&a, &h, OWNED, below(&a, 4) ? TAKE_OVER : EXCLUSIVE)) {
      engine_work(&a, &h, now() + (1500 + below(&a, 12000)) * 1000000ull, false);
      if (below(&a, 2)) {
        Record *r = begin(&a, DETACH, OWNED, 0, 0, NULL);
        finish(r, onecopy_engine_detach(h.with[0]), NULL, NULL);
      }
      for (int i = 0; i < HASTES; i++) onecopy_engine_free(h.with[i]);
    }
    for (u32 naps = below(&a, 100); naps && !stopping; naps--) usleep(100000);
  }
}

static void in_threads(void *(*work)(void *)) {
  pthread_t threads[128];
  uintptr_t count = setting("THREADS", 4);
  for (uintptr_t i = 0; i < count; i++) pthread_create(&threads[i], NULL, work, (void *)i);
  for (uintptr_t i = 0; i < count; i++) pthread_join(threads[i], NULL);
}

static void stop(int number) { (void)number, stopping = 1; }

static void *map(const char *path, size_t size) {
  int file = open(path, O_RDWR | O_CREAT, 0600);
  if (file < 0 || ftruncate(file, size)) perror(path), exit(2);
  return mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}

int main(int count, char **words) {
  TIMEOUTS[HASTES - 1] = setting("LONGEST_HASTE", TIMEOUTS[HASTES - 1]);
  if (count != 6 || onecopy_abi_version() != 1) return fprintf(stderr, "usage, or another ABI than 1\n"), 2;
  const char *mode = words[1];
  node = atoi(words[2]), seed = atoll(words[3]), cluster = getenv("ONECOPY_CLUSTER");
  records = map(words[4], sizeof(Record) * CAPACITY), board = map(words[5], 4096);
  signal(SIGUSR1, stop);
  pthread_t watcher, root, family[2];
  pthread_create(&watcher, NULL, watch_for_stalls, NULL);
  Actor a = actor(0, 254, POOL);
  if (!strcmp(mode, "owner")) owner();
  else if (!strcmp(mode, "visitor")) visitor();
  else if (!strcmp(mode, "sharer")) {
    while (!stopping && !open_engine(&a, &shared_engine, MAIN, SHARED)) usleep(100000);
    in_threads(sharer_thread);
  } else {
    connect_as(&a, mode);
    if (!strcmp(mode, "fill") || !strcmp(mode, "sweep") || !strcmp(mode, "tenant")) {
      int failed = !strcmp(mode, "tenant") ? tenant() : every_block(!strcmp(mode, "fill"));
      return onecopy_client_free(client), failed;
    }
    Handles h = {0};
    if (!strcmp(mode, "pool")) {
      for (uintptr_t i = 0; i < 2; i++) pthread_create(&family[i], NULL, family_thread, (void *)i);
      pthread_create(&root, NULL, root_thread, NULL), in_threads(pool_thread), pthread_join(root, NULL);
      for (int i = 0; i < 2; i++) pthread_join(family[i], NULL);
    } else if (!strcmp(mode, "reader")) in_threads(reader_thread);
    else if (open_volume(&h, MAIN)) doomed(&h);
  }
  puts("idle"), fflush(stdout);
  for (;;) pause();
}
