// kestrel_feeder.h gives a Kestrel readout its boards' events through a ring in shared memory. It makes the
// fragments, packets and marks, and connects again after any break. Writing never waits for the readout.
// Include it first, in one file of a site's board_program, and use it from one thread. feeder.c shows how.
//
//	kestrel_open   makes the ring
//	kestrel_wait   talks to the readout for some milliseconds
//	kestrel_run    is the run that is to be written now, if any
//	kestrel_event  writes one collision
//	kestrel_mark   says that all collisions before a time have been written
//	kestrel_finish is for a program that is about to exit
//
// It assumes a little-endian processor. docs/formats/ring.md describes what goes on underneath.
#ifndef KESTREL_FEEDER_H
#define KESTREL_FEEDER_H
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <limits.h>
#include <poll.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum { KESTREL_MAX_EVENT_BYTES = 8 << 20, KESTREL_PACKET_BYTES = 256 << 10, KESTREL_PACKET_EVENTS = 4096, KESTREL_MARK_NS = 4000000, KESTREL_LEAP_NS = 50000000, KESTREL_MAX_RUNS = 4 };
enum { KESTREL_HELLO = 1, KESTREL_MARK = 3, KESTREL_END = 4, KESTREL_PACKET = 5, KESTREL_JOINED = 6, KESTREL_WELCOME = 101, KESTREL_STATUS = 102, KESTREL_ERROR = 103, KESTREL_NOTICE = 104 };
enum { KESTREL_WANTS_NOTICES = 2, KESTREL_CLOCK_SLACK_NS = 100000000, KESTREL_MARK_EVENTS = 16384 };
enum { KESTREL_ENDED = 1, KESTREL_OVER = 2 }; // a run that has ended needs its ring until it is over

struct kestrel_ring {
  char magic[4];
  uint32_t version;
  uint64_t size;
  _Alignas(64) _Atomic uint64_t head;
  _Alignas(64) _Atomic uint64_t tail;
  _Alignas(64) _Atomic uint64_t posts;
  _Atomic uint64_t posted[2][4];
  _Alignas(4096) char packets[];
};

struct kestrel_header { uint32_t kind, bytes; };
struct kestrel_packet { struct kestrel_header header; uint32_t run, events; uint64_t start, first, first_ns, last_ns; };
struct kestrel_status { uint64_t next_block, taken_ns, taken_id, released_below, stop_block, ended; };
struct kestrel_welcome { char magic[4]; uint32_t version, run; uint16_t first_board, boards; uint64_t start, block_ns; struct kestrel_status status; };

// Beam times are nanoseconds from a run's start, which is in nanoseconds since 1970.
struct kestrel_run {
  uint32_t number;
  int64_t start, block_ns;
  int64_t taken_ns;  // the readout had the run up to here already, from an earlier process of this program
  int64_t length_ns; // where the next run takes its place, or else INT64_MAX
  int64_t marked_ns; // the newest mark, or -1
  uint64_t dropped;  // the events that found the ring full

  // The rest is the header's own.
  int64_t began; // start on the monotonic clock, so that a step of the wall clock does not move the beam
  int64_t event_ns, sent_ns;
  int64_t mark_every_ns; // how often the readout needs a mark, or 0 if it does not say
  int64_t due_ns;        // marks are sent until one has reached this time, and then only posted
  int64_t borne_ns; // of the newest mark that something has followed. A newer one may be too late, so events may precede it.
  uint64_t taken_id, marked_id, next_id, blocks, next_block, *boundaries;
  uint64_t leap_from, leap_to; // the IDs that the newest mark passed over
  int64_t held_ns;             // unless 0, a mark whose time jumped ahead waits for the next event or mark
  uint64_t held_id;
  int64_t joined_ns;       // the beam time of this process's first welcome
  bool welcomed, join_due; // the readout has yet to hear of joined_ns
  bool ends, end_sent;     // the run is to end at its newest mark
  uint64_t ended, released_below, head_id; // as in the newest status
};

// An event that waits. It is steady if neither its ID nor its time jumps.
struct kestrel_doubted { bool waiting, steady; int64_t start, beam_ns; uint64_t id; struct iovec *payloads; };

struct kestrel_feeder {
  uint16_t first_board, boards;
  // How long the readout may be away before kestrel_wait gives up, between runs and in one. The ring ends with the
  // program, so the second is more than half of the longest readout_buffer.
  int patience_s, run_patience_s;

  // The rest is the header's own. The staged packet is the events that are not in the ring yet.
  struct kestrel_ring *ring;
  int file, link, run_count;
  int64_t seen, asked; // when the readout was last connected, and when the hello was sent
  struct kestrel_run runs[KESTREL_MAX_RUNS]; // oldest first
  // The last run with events, if the site has finished it while there was no connection. The IDs from first to end are unconfirmed.
  struct { uint64_t number, first, end; bool answered; } unheard;
  struct kestrel_packet staged;
  uint32_t ends[KESTREL_PACKET_EVENTS + 1], staged_bytes, crc_table[256];
  char *data;
  // The newest event waits here for the next event or mark, which shows whether it is right.
  // If only the next event's time goes back, either may be wrong, so it is disputed and waits for one call more.
  struct kestrel_doubted doubted, disputed;
};

static inline void kestrel_check(bool good, const char *what) {
  if (!good) perror(what), exit(1);
}

static inline uint64_t kestrel_setting(const char *name) {
  if (!getenv(name)) fprintf(stderr, "%s is not set: name this program as board_program in the site file, and the readout will start it\n", name), exit(1);
  return strtoull(getenv(name), NULL, 10);
}

static inline int64_t kestrel_clock(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec * INT64_C(1000000000) + t.tv_nsec;
}

// kestrel_now is the present as beam time, but no later than the run's end.
static inline int64_t kestrel_now(const struct kestrel_run *r) {
  int64_t now = kestrel_clock(CLOCK_MONOTONIC) - r->began;
  return now < r->length_ns ? now : r->length_ns;
}

// kestrel_open takes its settings from the environment. It ends the program if it cannot make the ring.
static inline struct kestrel_feeder *kestrel_open(void) {
  struct kestrel_feeder *f = calloc(1, sizeof *f);
  kestrel_check(f && (f->data = malloc(KESTREL_MAX_EVENT_BYTES)), "memory");
  f->first_board = kestrel_setting("KESTREL_FIRST_BOARD"), f->boards = kestrel_setting("KESTREL_BOARDS");
  size_t room = f->boards * sizeof(struct iovec) + KESTREL_MAX_EVENT_BYTES;
  kestrel_check((f->doubted.payloads = malloc(room)) && (f->disputed.payloads = malloc(room)), "memory");
  f->patience_s = 10, f->run_patience_s = 1860, f->link = -1, f->seen = kestrel_clock(CLOCK_MONOTONIC);
  uint64_t size = kestrel_setting("KESTREL_RING_BYTES") / 8 * 8;
  f->file = memfd_create("ring", MFD_CLOEXEC);
  kestrel_check(f->file >= 0 && ftruncate(f->file, sizeof *f->ring + size) == 0, "the ring's file");
  f->ring = mmap(NULL, sizeof *f->ring + size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, f->file, 0);
  kestrel_check(f->ring != MAP_FAILED, "the ring's memory");
  memcpy(f->ring->magic, "KRNG", 4), f->ring->version = 1, f->ring->size = size;
  for (uint32_t byte = 0; byte < 256; byte++) {
    uint32_t crc = byte;
    for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1 ? 0x82F63B78 : 0);
    f->crc_table[byte] = crc;
  }
  return f;
}

static inline uint32_t kestrel_crc32c(const struct kestrel_feeder *f, const char *data, size_t n) {
  uint32_t crc = ~0u;
#ifdef __SSE4_2__
  for (unsigned long long word; n >= 8; data += 8, n -= 8) memcpy(&word, data, 8), crc = __builtin_ia32_crc32di(crc, word);
#endif
  while (n--) crc = crc >> 8 ^ f->crc_table[(uint8_t)(crc ^ *data++)];
  return ~crc;
}

// kestrel_flush moves the staged packet into the ring, or drops it if the ring is full.
static inline void kestrel_flush(struct kestrel_feeder *f, struct kestrel_run *r) {
  struct kestrel_ring *ring = f->ring;
  uint32_t events = f->staged.events, index_bytes = (events + events % 2) * 4, bytes = sizeof f->staged + index_bytes + f->staged_bytes;
  uint64_t head = atomic_load(&ring->head), rest = ring->size - head % ring->size, at = bytes > rest ? head + rest : head;
  if (events == 0 || at + bytes - atomic_load(&ring->tail) > ring->size) {
    r->dropped += events;
  } else {
    if (at != head) memset(ring->packets + head % ring->size, 0, 8);
    f->staged.header = (struct kestrel_header){KESTREL_PACKET, bytes - 8}, f->ends[events] = 0;
    char *to = mempcpy(ring->packets + at % ring->size, &f->staged, sizeof f->staged);
    to = mempcpy(to, f->ends, index_bytes);
    memcpy(to, f->data, f->staged_bytes);
    atomic_store(&ring->head, at + bytes);
  }
  f->staged.events = f->staged_bytes = 0;
}

// kestrel_send_marks stops at a full socket, which takes so short a message whole or not at all.
static inline void kestrel_send_marks(struct kestrel_feeder *f) {
  for (struct kestrel_run *r = f->runs; r < f->runs + f->run_count; r++)
    while (f->link >= 0 && r->welcomed && !r->ended && (r->join_due || r->next_block < r->blocks || (r->sent_ns < r->marked_ns && r->sent_ns < r->due_ns) || r->ends != r->end_sent)) {
      bool boundary = r->next_block < r->blocks;
      struct { struct kestrel_header header; uint64_t ns, id, run; } mark = {{KESTREL_MARK, 24}, r->marked_ns, r->marked_id, r->number};
      if (boundary) mark.ns = r->next_block * r->block_ns, mark.id = r->boundaries[r->next_block];
      if (r->join_due) mark.header.kind = KESTREL_JOINED, mark.ns = r->joined_ns, mark.id = 0;
      else if (!boundary && r->ends) mark.header.kind = KESTREL_END;
      if (send(f->link, &mark, sizeof mark, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) return;
      if (r->join_due) r->join_due = false;
      else r->sent_ns = mark.ns, r->next_block += boundary, r->end_sent = mark.header.kind == KESTREL_END;
    }
}

static inline bool kestrel_mark_follows(const struct kestrel_run *r, int64_t beam_ns, uint64_t next_id) {
  return beam_ns > r->event_ns && beam_ns >= r->marked_ns && next_id >= r->next_id && (beam_ns > r->marked_ns || next_id == r->marked_id);
}

// kestrel_needs_mark reports whether a new mark must be sent, which wakes the readout. Every feeder of a site sends its first
// mark after the same times and IDs, so that no slice waits for one of them.
static inline bool kestrel_needs_mark(const struct kestrel_run *r, int64_t beam_ns, uint64_t next_id) {
  if (r->mark_every_ns <= 0 || r->marked_ns < 0 || beam_ns >= r->length_ns) return true;
  return beam_ns - beam_ns % r->block_ns % r->mark_every_ns > r->marked_ns || next_id / KESTREL_MARK_EVENTS > r->marked_id / KESTREL_MARK_EVENTS;
}

// kestrel_post leaves a mark in the ring, where the readout finds it if this program dies or hangs.
static inline void kestrel_post(struct kestrel_ring *ring, const struct kestrel_run *r, int64_t beam_ns, uint64_t next_id) {
  uint64_t post = atomic_load(&ring->posts) + 1, words[4] = {r->number, r->start, beam_ns, next_id};
  for (int i = 0; i < 4; i++) atomic_store(&ring->posted[post % 2][i], words[i]);
  atomic_store(&ring->posts, post);
}

static inline void kestrel_write_mark(struct kestrel_feeder *f, struct kestrel_run *r, int64_t beam_ns, uint64_t next_id) {
  kestrel_flush(f, r);
  if (next_id != r->next_id) r->due_ns = beam_ns + 1; // the readout may doubt this mark, and then needs the next one too
  else if (kestrel_needs_mark(r, beam_ns, next_id)) r->due_ns = beam_ns;
  else kestrel_post(f->ring, r, beam_ns, next_id);
  // A block that got none of the IDs which an outage has cost would look sound. One ID alone is rather an event that was left out.
  // The guessed boundaries yield to those of any readout that has the events.
  uint64_t from = r->next_id > r->taken_id ? r->next_id : r->taken_id, lost = next_id > from + 1 && (r->marked_ns >= 0 || r->taken_ns > 0) ? next_id - from : 0;
  while ((int64_t)r->blocks * r->block_ns <= beam_ns) {
    if (r->blocks % 4096 == 0) kestrel_check((r->boundaries = realloc(r->boundaries, (r->blocks + 4096) * sizeof *r->boundaries)) != NULL, "memory");
    uint64_t begun = (beam_ns - r->blocks * r->block_ns + r->block_ns - 1) / r->block_ns; // the blocks from this one on that have beam time before the mark
    r->boundaries[r->blocks++] = next_id - (begun < lost ? begun : lost);
  }
  r->marked_ns = beam_ns, r->marked_id = r->next_id = next_id;
  kestrel_send_marks(f);
}

static inline size_t kestrel_fragment_bytes(const struct iovec *payload) { return payload->iov_base ? 32 + (payload->iov_len + 7) / 8 * 8 : 0; }

static inline size_t kestrel_bytes(const struct kestrel_feeder *f, const struct iovec *payloads) {
  size_t bytes = 0;
  for (int b = 0; b < f->boards; b++) bytes += kestrel_fragment_bytes(&payloads[b]);
  return bytes;
}

static inline void kestrel_stage_fragment(struct kestrel_feeder *f, const struct kestrel_run *r, uint64_t id, int64_t stated_ns, int b, const struct iovec *payload) {
  uint32_t length = kestrel_fragment_bytes(payload);
  struct { uint8_t magic, version; uint16_t board; uint32_t length; } head = {0x4B, 1, f->first_board + b, length};
  struct { uint64_t id, beam_ns; uint32_t run, crc; } tail = {id, stated_ns, r->number, 0};
  char *fragment = f->data + f->staged_bytes;
  memset(mempcpy(mempcpy(fragment, &head, 8), payload->iov_base, payload->iov_len), 0, -payload->iov_len % 8);
  memcpy(fragment + length - 24, &tail, 20);
  tail.crc = kestrel_crc32c(f, fragment, length - 4);
  memcpy(fragment + length - 4, &tail.crc, 4);
  f->staged_bytes += length;
}

// kestrel_stage_too_large stages an event so that the readout sees that it is too large, and can still use it if masked boards are to blame.
// It takes at most half of a large ring, so the largest fragments may get only stubs, which are heads with the length 0.
static inline void kestrel_stage_too_large(struct kestrel_feeder *f, const struct kestrel_run *r, uint64_t id, int64_t stated_ns, const struct iovec *payloads, size_t bytes) {
  size_t room = f->ring->size / 16 * 8;
  if (room <= KESTREL_MAX_EVENT_BYTES) room = KESTREL_MAX_EVENT_BYTES + 8;
  if (room > 1 << 29) room = 1 << 29; // well within a packet's limit
  if (room > bytes) room = bytes;
  bool *stubbed = calloc(f->boards, sizeof *stubbed);
  kestrel_check(stubbed && (f->data = realloc(f->data, room)), "memory");
  for (;;) {
    size_t most = 0;
    int largest = 0;
    for (int b = 0; b < f->boards; b++)
      if (!stubbed[b] && kestrel_fragment_bytes(&payloads[b]) > most) most = kestrel_fragment_bytes(&payloads[b]), largest = b;
    if (bytes <= room && most <= KESTREL_MAX_EVENT_BYTES) break;
    stubbed[largest] = true, bytes -= most - 8;
  }
  for (int b = 0; b < f->boards; b++)
    if (payloads[b].iov_base && !stubbed[b]) kestrel_stage_fragment(f, r, id, stated_ns, b, &payloads[b]);
  char *to = memset(f->data + f->staged_bytes, 0, room - f->staged_bytes);
  for (int b = 0; b < f->boards; b++)
    if (stubbed[b]) to = mempcpy(to, ((uint16_t[4]){0x014B, f->first_board + b}), 8);
  f->staged_bytes = room;
  free(stubbed);
}

// kestrel_write_event gives the fragments the time stated_ns. Packets and marks go by beam_ns.
static inline bool kestrel_write_event(struct kestrel_feeder *f, struct kestrel_run *r, uint64_t id, int64_t beam_ns, int64_t stated_ns, const struct iovec *payloads) {
  size_t bytes = kestrel_bytes(f, payloads);
  bool due = beam_ns >= (int64_t)r->blocks * r->block_ns || beam_ns >= r->marked_ns + KESTREL_MARK_NS;
  if (due && kestrel_mark_follows(r, beam_ns, id)) kestrel_write_mark(f, r, beam_ns, id);
  if (id != r->next_id || f->staged_bytes + bytes > KESTREL_PACKET_BYTES || f->staged.events == KESTREL_PACKET_EVENTS) kestrel_flush(f, r);
  if (f->staged.events == 0) f->staged = (struct kestrel_packet){.run = r->number, .start = r->start, .first = id, .first_ns = beam_ns};
  bool fits = bytes <= KESTREL_MAX_EVENT_BYTES;
  if (!fits) kestrel_stage_too_large(f, r, id, stated_ns, payloads, bytes);
  for (int b = 0; fits && b < f->boards; b++)
    if (payloads[b].iov_base) kestrel_stage_fragment(f, r, id, stated_ns, b, &payloads[b]);
  f->ends[f->staged.events++] = f->staged_bytes;
  f->staged.last_ns = r->event_ns = beam_ns, r->next_id = id + 1;
  if (fits) return true;
  kestrel_flush(f, r);
  return fprintf(stderr, "event %ju has %zu bytes: an event may have %d\n", (uintmax_t)id, bytes, KESTREL_MAX_EVENT_BYTES), false;
}

static inline bool kestrel_waits(const struct kestrel_doubted *d, const struct kestrel_run *r) { return d->waiting && d->start == r->start; }

// kestrel_decide writes an event that waits if the given ID and time follow it, and otherwise leaves it out.
static inline void kestrel_decide(struct kestrel_feeder *f, struct kestrel_run *r, struct kestrel_doubted *d, uint64_t id, int64_t beam_ns) {
  if (!kestrel_waits(d, r)) return;
  if (id > d->id && beam_ns >= d->beam_ns) kestrel_write_event(f, r, d->id, f->doubted.beam_ns, d->beam_ns, d->payloads);
  else fprintf(stderr, "event %ju is left out: its ID or time jumped ahead\n", (uintmax_t)d->id);
  d->waiting = d->steady = false;
}

static inline void kestrel_settle(struct kestrel_feeder *f, struct kestrel_run *r, uint64_t id, int64_t beam_ns) {
  if (kestrel_waits(&f->doubted, r)) kestrel_decide(f, r, &f->disputed, id, beam_ns), kestrel_decide(f, r, &f->doubted, id, beam_ns);
}

static inline void kestrel_dispute(struct kestrel_feeder *f, struct kestrel_run *r, uint64_t id, int64_t beam_ns) {
  if (!kestrel_waits(&f->doubted, r) || id <= f->doubted.id || beam_ns >= f->doubted.beam_ns) return;
  kestrel_decide(f, r, &f->disputed, id, beam_ns);
  struct iovec *room = f->disputed.payloads;
  f->disputed = f->doubted, f->doubted = (struct kestrel_doubted){.payloads = room};
}

// kestrel_steady reports whether a steady event of this run is waiting. Its ID is taken, and only a later event can show it wrong.
static inline bool kestrel_steady(const struct kestrel_feeder *f, const struct kestrel_run *r) { return f->doubted.steady && f->doubted.start == r->start; }

// kestrel_mark_written marks the events that are written, while what follows them waits.
static inline void kestrel_mark_written(struct kestrel_feeder *f, struct kestrel_run *r) {
  if (r->event_ns >= 0 && r->event_ns >= r->marked_ns) kestrel_write_mark(f, r, r->event_ns + 1, r->next_id);
}

// kestrel_mark_all marks the events that are written, also those that precede a mark whose time was too late.
static inline void kestrel_mark_all(struct kestrel_feeder *f, struct kestrel_run *r) {
  if (r->next_id != r->marked_id) kestrel_write_mark(f, r, (r->event_ns > r->marked_ns ? r->event_ns : r->marked_ns) + 1, r->next_id);
}

// kestrel_retract corrects the newest mark if it passed over id, and nothing has followed it. The readout does the same if it has been sent.
static inline void kestrel_retract(struct kestrel_run *r, uint64_t id) {
  if (r->leap_to != r->next_id || id < r->leap_from || id >= r->leap_to) return;
  fprintf(stderr, "the mark with ID %ju is corrected: it jumped ahead\n", (uintmax_t)r->leap_to);
  r->marked_id = r->next_id = r->leap_to = r->leap_from;
  for (uint64_t b = r->blocks; b > 0 && r->boundaries[b - 1] > r->next_id; b--) r->boundaries[b - 1] = r->next_id;
}

static inline bool kestrel_leaps(const struct kestrel_run *r, int64_t beam_ns) {
  int64_t near_ns = beam_ns - KESTREL_LEAP_NS;
  return near_ns > r->event_ns && near_ns > r->marked_ns && near_ns > kestrel_now(r);
}

static inline void kestrel_mark_over(struct kestrel_feeder *f, struct kestrel_run *r, int64_t beam_ns, uint64_t next_id) {
  if (r->marked_ns >= 0) r->leap_from = r->next_id, r->leap_to = next_id;
  kestrel_write_mark(f, r, beam_ns, next_id);
}

// kestrel_release writes the held mark if the given time follows it, and otherwise leaves it out.
static inline void kestrel_release(struct kestrel_feeder *f, struct kestrel_run *r, int64_t beam_ns) {
  if (r->held_ns == 0) return;
  if (beam_ns >= r->held_ns) kestrel_mark_over(f, r, r->held_ns, r->held_id);
  else fprintf(stderr, "the mark at %jd ns is left out: its time jumped ahead\n", (intmax_t)r->held_ns);
  r->held_ns = 0;
}

// kestrel_mark says that every event before beam_ns has been written, and that the next will have next_id. Nothing is built until a
// mark covers it. Each block that has begun since the last mark gets one of the IDs that were lost meanwhile, if any were,
// so that it is not taken for a gap in the beam. It returns false for a mark that goes back.
// A mark whose ID jumps ahead is corrected if the next event or mark goes on from before the jump. One whose time is ahead of
// the clock, and is neither a boundary's nor the run's end, is written only if the next follows it. One that precedes the newest event is passed over,
// and so is one that precedes only a mark which nothing has followed. Events that precede such a mark are still written.
static inline bool kestrel_mark(struct kestrel_feeder *f, struct kestrel_run *r, int64_t beam_ns, uint64_t next_id) {
  kestrel_release(f, r, beam_ns);
  bool steady = kestrel_steady(f, r);
  if (beam_ns > r->marked_ns && !steady) kestrel_retract(r, next_id);
  bool behind = beam_ns < r->marked_ns && beam_ns >= r->borne_ns && beam_ns > r->event_ns && next_id >= r->next_id;
  if (!(behind || kestrel_mark_follows(r, beam_ns, next_id)) || (steady && (next_id == r->next_id || beam_ns == f->doubted.beam_ns))) return false;
  if (behind || (steady && beam_ns < f->doubted.beam_ns && beam_ns != r->length_ns)) return true; // what comes next shows which of the two is wrong
  if (beam_ns > r->marked_ns && r->marked_ns > 0) r->borne_ns = r->marked_ns;
  kestrel_settle(f, r, next_id, beam_ns - 1);
  bool ahead = beam_ns < (int64_t)r->blocks * r->block_ns && beam_ns > r->event_ns + 1 && beam_ns > r->marked_ns && beam_ns > kestrel_now(r);
  if (!(ahead || kestrel_leaps(r, beam_ns)) || beam_ns % r->block_ns == 0 || beam_ns == r->length_ns) return kestrel_mark_over(f, r, beam_ns, next_id), true;
  kestrel_mark_written(f, r);
  r->held_ns = beam_ns, r->held_id = next_id;
  return true;
}

// kestrel_event writes one collision: a payload for each board, in order. One with a NULL base is a board that has sent nothing.
// It marks every few milliseconds and at each block's boundary; call kestrel_mark when no event has come for as long.
// It returns false, and says why on standard error, if it leaves the event out, or the event is too large and so dead time. The run can go on.
// An event is written only if the next event or mark follows it. If only the next event's time goes back, the call after that decides.
static inline bool kestrel_event(struct kestrel_feeder *f, struct kestrel_run *r, uint64_t id, int64_t beam_ns, const struct iovec *payloads) {
  kestrel_release(f, r, beam_ns);
  if (beam_ns >= r->borne_ns && beam_ns >= r->event_ns && !kestrel_steady(f, r)) kestrel_retract(r, id);
  if (id < r->next_id + kestrel_steady(f, r) || beam_ns < r->event_ns || beam_ns < r->borne_ns) return fprintf(stderr, "event %ju goes back in ID or time\n", (uintmax_t)id), false;
  if (beam_ns >= r->marked_ns && r->marked_ns > 0) r->borne_ns = r->marked_ns;
  bool too_large = kestrel_bytes(f, payloads) > KESTREL_MAX_EVENT_BYTES;
  if (!too_large) kestrel_dispute(f, r, id, beam_ns);
  kestrel_settle(f, r, id, beam_ns);
  if (too_large) return kestrel_write_event(f, r, id, beam_ns, beam_ns, payloads);
  struct iovec *copies = f->doubted.payloads;
  char *to = (char *)(copies + f->boards);
  for (int b = 0; b < f->boards; b++) {
    copies[b] = (struct iovec){payloads[b].iov_base ? to : NULL, payloads[b].iov_len};
    if (payloads[b].iov_base) to = mempcpy(to, payloads[b].iov_base, payloads[b].iov_len);
  }
  f->doubted.start = r->start, f->doubted.id = id, f->doubted.beam_ns = beam_ns;
  f->doubted.waiting = true, f->doubted.steady = id == r->next_id && !kestrel_leaps(r, beam_ns);
  if (beam_ns > r->event_ns && beam_ns >= r->marked_ns + KESTREL_MARK_NS) kestrel_mark_written(f, r);
  return true;
}

// kestrel_run is the run whose beam is on, or NULL. The pointer is good until the next kestrel_wait.
static inline struct kestrel_run *kestrel_run(struct kestrel_feeder *f) {
  for (struct kestrel_run *r = f->runs; r < f->runs + f->run_count; r++)
    if (!r->ended && r->marked_ns < r->length_ns) {
      if (f->staged.start != (uint64_t)r->start) f->staged.events = f->staged_bytes = 0; // of a run that has ended
      return kestrel_now(r) >= 0 ? r : NULL;
    }
  return NULL;
}

// kestrel_advice is the number after a key of a welcome's JSON, or 0 if the readout does not say.
static inline int64_t kestrel_advice(const char *json, const char *key) {
  const char *found = strstr(json, key);
  return found ? strtoll(found + strlen(key), NULL, 10) : 0;
}

// kestrel_began is a run's start on the monotonic clock. The readout made the welcome between the hello and now. If its
// beam time does not fit that, the wall clock has been stepped since the start.
static inline int64_t kestrel_began(const struct kestrel_feeder *f, const struct kestrel_welcome *w, const char *json) {
  int64_t now = kestrel_clock(CLOCK_MONOTONIC), began = (int64_t)w->start - kestrel_clock(CLOCK_REALTIME) + now;
  int64_t beam_ns = kestrel_advice(json, "\"beam_time_ns\":"), made = began + beam_ns;
  return beam_ns > 0 && (made < f->asked - KESTREL_CLOCK_SLACK_NS || made > now + KESTREL_CLOCK_SLACK_NS) ? now - beam_ns : began;
}

// kestrel_let_go is called for a run that the readout will not ask for again.
static inline void kestrel_let_go(struct kestrel_feeder *f, const struct kestrel_run *r) {
  bool doubted = f->doubted.waiting && f->doubted.start == r->start;
  if ((r->event_ns < 0 && !doubted) || r->number == f->unheard.number) return;
  f->unheard.number = r->number, f->unheard.first = r->released_below, f->unheard.answered = false;
  f->unheard.end = r->ended || r->welcomed ? 0 : doubted ? f->doubted.id + 1 : r->next_id;
}

static inline void kestrel_take_status(struct kestrel_feeder *f, struct kestrel_run *r, const struct kestrel_status *s) {
  if (s->ended == KESTREL_OVER) kestrel_let_go(f, r);
  r->ended = s->ended, r->released_below = s->released_below, r->head_id = s->taken_id;
}

static inline void kestrel_take_welcome(struct kestrel_feeder *f, const struct kestrel_welcome *w, const char *json) {
  int at = 0, kept = 0;
  while (at < f->run_count && (uint64_t)f->runs[at].start != w->start) at++;
  // A run with a higher number is newer whatever its start, since the clocks may have been set back.
  if (at > 0 && at == f->run_count && w->run <= f->runs[at - 1].number && (w->start < (uint64_t)f->runs[at - 1].start || w->status.ended)) return;
  int64_t began = kestrel_began(f, w, json);
  for (struct kestrel_run *r = f->runs; r < f->runs + f->run_count; r++) { // earlier runs that the readout no longer names are over
    if (at == f->run_count && began - r->began < r->length_ns) r->length_ns = began > r->began ? began - r->began : 0, r->due_ns = r->marked_ns;
    if (r >= f->runs + at || (r->welcomed && !r->ended)) f->runs[kept++] = *r;
    else kestrel_let_go(f, r), free(r->boundaries);
  }
  struct kestrel_run *r = f->runs + kept - (f->run_count - at);
  if (r == f->runs + (f->run_count = kept)) {
    kestrel_check(++f->run_count <= KESTREL_MAX_RUNS, "too many runs");
    *r = (struct kestrel_run){.number = w->run, .start = w->start, .block_ns = w->block_ns, .taken_ns = w->status.taken_ns,
                              .taken_id = w->status.taken_id, .began = began, .length_ns = INT64_MAX, .marked_ns = -1, .event_ns = -1};
    r->joined_ns = kestrel_now(r);
  }
  r->join_due = r->joined_ns > (int64_t)w->status.taken_ns && strstr(json, "\"beam_time_ns\":"); // an older readout would refuse it
  r->mark_every_ns = kestrel_advice(json, "\"mark_every_ns\":"), r->due_ns = r->marked_ns;
  r->welcomed = true;
  kestrel_take_status(f, r, &w->status);
  r->end_sent = false, r->next_block = w->status.next_block, r->sent_ns = w->status.taken_ns;
}

static inline bool kestrel_receive(struct kestrel_feeder *f) {
  struct kestrel_header h;
  if (recv(f->link, &h, sizeof h, MSG_WAITALL) != sizeof h) return false;
  char *body = calloc((size_t)h.bytes + sizeof(struct kestrel_welcome) + 1, 1);
  bool whole = body && recv(f->link, body, h.bytes, MSG_WAITALL) == h.bytes;
  if (whole && h.kind == KESTREL_WELCOME) kestrel_take_welcome(f, (struct kestrel_welcome *)body, body + sizeof(struct kestrel_welcome));
  if (whole && (h.kind == KESTREL_ERROR || h.kind == KESTREL_NOTICE)) fprintf(stderr, "the readout says: %s\n", body + 4);
  if (whole && h.kind == KESTREL_STATUS) {
    const struct kestrel_status *s = (struct kestrel_status *)body;
    uint64_t number = *(uint64_t *)(body + sizeof *s);
    for (int i = 0; i < f->run_count; i++)
      if (f->runs[i].number == number) kestrel_take_status(f, &f->runs[i], s);
    if (number == f->unheard.number && s->taken_id > f->unheard.first) f->unheard.first = s->taken_id;
    f->unheard.answered |= number == f->unheard.number;
  }
  free(body);
  return whole;
}

// kestrel_attach returns a connection on which the ring has been handed over, or -1.
static inline int kestrel_attach(struct kestrel_feeder *f) {
  struct { struct kestrel_header header; char magic[4]; uint32_t version; uint16_t first_board, boards, lane, lanes; uint64_t flags; }
      hello = {{KESTREL_HELLO, 24}, {'K', 'B', 'R', 'D'}, 2, f->first_board, f->boards, 0, 1, KESTREL_WANTS_NOTICES};
  union { struct cmsghdr header; char room[CMSG_SPACE(sizeof f->file)]; } rights = {
      {.cmsg_len = CMSG_LEN(sizeof f->file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
  memcpy(CMSG_DATA(&rights.header), &f->file, sizeof f->file);
  struct msghdr message = {.msg_iov = &(struct iovec){&hello, sizeof hello}, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
  struct sockaddr_un address = {AF_UNIX, "boards.sock"};
  int link = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  kestrel_check(link >= 0, "socket");
  for (int i = 0; i < f->run_count; i++) f->runs[i].welcomed = false;
  f->asked = kestrel_clock(CLOCK_MONOTONIC);
  bool sent = connect(link, (struct sockaddr *)&address, sizeof address) == 0 && sendmsg(link, &message, MSG_NOSIGNAL) > 0;
  // The site may have finished a run while there was no connection. No welcome names such a run, so the readout is asked.
  for (struct kestrel_run *r = f->runs; sent && r < f->runs + f->run_count; r++) {
    struct { struct kestrel_header header; uint64_t ns, id, run; } joined = {{KESTREL_JOINED, 24}, r->joined_ns > 0 ? r->joined_ns : 0, 0, r->number};
    if (r->ended != KESTREL_OVER) sent = send(link, &joined, sizeof joined, MSG_NOSIGNAL) > 0;
  }
  if (sent) return link;
  close(link);
  return -1;
}

// kestrel_wait waits up to so many milliseconds for word from the readout. Call it every few milliseconds.
// It returns false once the readout has been away too long, when the program should end.
static inline bool kestrel_wait(struct kestrel_feeder *f, int milliseconds) {
  if (f->link < 0) f->link = kestrel_attach(f);
  if (f->link >= 0) f->seen = kestrel_clock(CLOCK_MONOTONIC);
  if (poll(&(struct pollfd){.fd = f->link, .events = POLLIN}, 1, milliseconds) > 0 && !kestrel_receive(f))
    close(f->link), f->link = -1, usleep(milliseconds * 1000);
  kestrel_send_marks(f);
  if (f->link >= 0) return true;
  int patience_s = f->patience_s;
  char folder[PATH_MAX];
  for (int i = 0; i < f->run_count; i++)
    if (f->runs[i].ended != KESTREL_OVER && f->run_patience_s > patience_s && getcwd(folder, sizeof folder)) patience_s = f->run_patience_s;
  return kestrel_clock(CLOCK_MONOTONIC) - f->seen < patience_s * INT64_C(1000000000);
}

// kestrel_unconfirmed counts the run's marked events that have no result yet, or that are not even taken. Those past its end are no part of it.
static inline uint64_t kestrel_unconfirmed(const struct kestrel_run *r, bool taken_is_enough) {
  if (r->event_ns < 0 || r->blocks == 0 || r->ended == KESTREL_OVER) return 0;
  uint64_t first = r->released_below > r->boundaries[0] ? r->released_below : r->boundaries[0], end = r->ended && r->head_id < r->marked_id ? r->head_id : r->marked_id;
  if (taken_is_enough && r->head_id > first) first = r->head_id;
  return end > first ? end - first : 0;
}

// kestrel_finish marks all that is written, and waits until those events have their results on two stores, since the ring ends with
// the program. If end_run is set, the run ends there. Otherwise another process is to go on with it, so this one waits only until the
// readout has taken the events.
// It returns false, and says why on standard error, if events are left with which the readout has made no progress for patience_s,
// or if the site has finished the run without them.
static inline bool kestrel_finish(struct kestrel_feeder *f, bool end_run) {
  struct kestrel_run *on = kestrel_run(f);
  if (on) {
    bool trusted = end_run || kestrel_steady(f, on); // the next process could not go back behind an ID or time that has jumped
    kestrel_release(f, on, end_run ? INT64_MAX : -1);
    kestrel_settle(f, on, trusted ? UINT64_MAX : 0, trusted ? INT64_MAX : 0);
    kestrel_mark_all(f, on);
    on->due_ns = on->marked_ns, on->ends = end_run && on->marked_ns >= 0;
  }
  uint64_t least = UINT64_MAX;
  for (int64_t moved = 0;; kestrel_wait(f, 4)) {
    uint64_t left = 0;
    for (struct kestrel_run *r = f->runs; r < f->runs + f->run_count; r++) left += kestrel_unconfirmed(r, on && !end_run) + (r->ends && !r->end_sent && !r->ended);
    bool missed = f->unheard.first < f->unheard.end;
    for (struct kestrel_run *r = f->runs; r < f->runs + f->run_count; r++) missed &= r->event_ns < 0 || r->number == f->unheard.number;
    if (left == 0 && missed && f->unheard.answered) return fputs("the site has finished the run without the last events\n", stderr), false;
    if (left == 0 && !missed) return true;
    if (left < least) least = left, moved = kestrel_clock(CLOCK_MONOTONIC);
    if (kestrel_clock(CLOCK_MONOTONIC) - moved >= f->patience_s * INT64_C(1000000000)) return fputs("the readout has not confirmed the last events\n", stderr), false;
  }
}

#endif
