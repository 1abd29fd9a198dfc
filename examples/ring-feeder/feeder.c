// A board driver that writes a readout's ring, as docs/formats/ring.md describes it. It is one file, and a model
// for drivers in other languages. A driver in C can use the header in ../c-feeder instead.
// Its boards see one collision each millisecond, and every fragment's payload is the event's ID.
//
//	cc -O2 -o feeder feeder.c
//
// Name it in the site file, as `board_program: [./feeder]`. It assumes a little-endian processor.
#define _GNU_SOURCE
#include <poll.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum { SPACING_NS = 1000000, TICK_MS = 4, PACKET_EVENTS = 64, AWAY_S = 10, MAX_RUNS = 4 };
enum { HELLO = 1, MARK = 3, PACKET = 5, WELCOME = 101, STATUS = 102, ERROR = 103 };

struct ring {
  char magic[4];
  uint32_t version;
  uint64_t size;
  _Alignas(64) _Atomic uint64_t head;
  _Alignas(64) _Atomic uint64_t tail;
  _Alignas(4096) char packets[];
};

struct header { uint32_t kind, bytes; };
struct packet { struct header header; uint32_t run, events; uint64_t start, first, first_ns, last_ns; uint32_t ends[]; };
struct fragment { uint8_t magic, version; uint16_t board; uint32_t length; uint64_t payload, id, beam_ns; uint32_t run, crc; };
struct status { uint64_t next_block, taken_ns, taken_id, released_below, stop_block, ended; };
struct welcome { char magic[4]; uint32_t version, run; uint16_t first_board, boards; uint64_t start, block_ns; struct status status; };

// A run has been written up to written_ns, and marked on this connection up to marked_ns.
// began is start on the monotonic clock, so that a step of the wall clock does not move the beam.
struct run { uint32_t number; int64_t began; uint64_t start, block_ns, written_ns, marked_ns, next_block; bool welcomed, ended; };

static struct ring *ring;
static struct run runs[MAX_RUNS]; // oldest first
static int run_count;
static uint16_t first_board, boards;

static void check(bool good, const char *what) {
  if (!good) perror(what), exit(1);
}

static uint64_t setting(const char *name) {
  check(getenv(name) != NULL, name);
  return strtoull(getenv(name), NULL, 10);
}

static int64_t clock_ns(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec * 1000000000ll + t.tv_nsec;
}

static int64_t now_ns(void) { return clock_ns(CLOCK_MONOTONIC); }

static uint64_t least(uint64_t a, uint64_t b) { return a < b ? a : b; }
static uint64_t id_at(uint64_t beam_ns) { return (beam_ns + SPACING_NS - 1) / SPACING_NS; }

static uint32_t crc32c(const void *data, size_t n) {
  uint32_t crc = ~0u;
  for (const uint8_t *p = data; n--; p++) {
    crc ^= *p;
    for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1 ? 0x82F63B78 : 0);
  }
  return ~crc;
}

static void write_packet(const struct run *r, uint64_t first, uint32_t events) {
  uint32_t index_bytes = (events + events % 2) * 4, event_bytes = boards * sizeof(struct fragment);
  uint32_t bytes = sizeof(struct packet) + index_bytes + events * event_bytes;
  uint64_t head = atomic_load(&ring->head), rest = ring->size - head % ring->size, at = bytes > rest ? head + rest : head;
  if (at + bytes - atomic_load(&ring->tail) > ring->size) return;
  if (at != head) memset(ring->packets + head % ring->size, 0, 8);

  struct packet *p = (struct packet *)(ring->packets + at % ring->size);
  *p = (struct packet){{PACKET, bytes - 8}, r->number, events, r->start, first, first * SPACING_NS, (first + events - 1) * SPACING_NS};
  memset(p->ends, 0, index_bytes);
  struct fragment *f = (struct fragment *)((char *)p->ends + index_bytes);
  for (uint64_t id = first; id < first + events; id++) {
    p->ends[id - first] = (id - first + 1) * event_bytes;
    for (uint16_t b = 0; b < boards; b++, f++) {
      *f = (struct fragment){0x4B, 1, first_board + b, sizeof *f, id, id, id * SPACING_NS, r->number, 0};
      f->crc = crc32c(f, sizeof *f - 4);
    }
  }
  atomic_store(&ring->head, at + bytes);
}

// write_beam writes each run up to the present, or to the start of the next.
static void write_beam(void) {
  for (int i = 0; i < run_count; i++) {
    struct run *r = &runs[i];
    int64_t now = now_ns(), until = (i + 1 < run_count && runs[i + 1].began < now ? runs[i + 1].began : now) - r->began;
    if (r->ended || until <= (int64_t)r->written_ns) continue;
    for (uint64_t id = id_at(r->written_ns), end = id_at(until); id < end; id += PACKET_EVENTS)
      write_packet(r, id, least(PACKET_EVENTS, end - id));
    r->written_ns = until;
  }
}

// send_marks stops at a full socket, which takes so short a message whole or not at all.
static void send_marks(int link) {
  for (struct run *r = runs; r < runs + run_count; r++)
    while (r->welcomed && !r->ended && r->marked_ns < r->written_ns) {
      uint64_t boundary = r->next_block * r->block_ns, ns = least(boundary, r->written_ns);
      struct { struct header header; uint64_t ns, id, run; } mark = {{MARK, 24}, ns, id_at(ns), r->number};
      if (send(link, &mark, sizeof mark, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) return;
      r->marked_ns = ns, r->next_block += ns == boundary;
    }
}

static void take_welcome(const struct welcome *w) {
  int at = 0, kept = 0;
  while (at < run_count && runs[at].start != w->start) at++;
  // A run with a higher number is newer whatever its start, since the clocks may have been set back.
  if (at > 0 && at == run_count && w->run <= runs[at - 1].number && (w->start < runs[at - 1].start || w->status.ended)) return;
  for (int i = 0; i < run_count; i++) // earlier runs that the readout no longer names are over
    if (i >= at || (runs[i].welcomed && !runs[i].ended)) runs[kept++] = runs[i];
  struct run *r = runs + kept - (run_count - at);
  if (r == runs + (run_count = kept)) {
    check(++run_count <= MAX_RUNS, "too many runs");
    *r = (struct run){.number = w->run, .start = w->start, .block_ns = w->block_ns, .written_ns = w->status.taken_ns};
    r->began = (int64_t)w->start - clock_ns(CLOCK_REALTIME) + now_ns();
  }
  r->welcomed = true, r->ended = w->status.ended, r->next_block = w->status.next_block, r->marked_ns = w->status.taken_ns;
}

static bool receive(int link) {
  struct header h;
  if (recv(link, &h, sizeof h, MSG_WAITALL) != sizeof h) return false;
  char *body = calloc(h.bytes + 1, 1);
  bool whole = body && recv(link, body, h.bytes, MSG_WAITALL) == h.bytes;
  if (whole && h.kind == WELCOME) take_welcome((struct welcome *)body);
  if (whole && h.kind == ERROR) fprintf(stderr, "refused: %s\n", body + 4);
  for (int i = 0; whole && h.kind == STATUS && i < run_count; i++)
    if (runs[i].number == *(uint64_t *)(body + sizeof(struct status))) runs[i].ended = ((struct status *)body)->ended;
  free(body);
  return whole;
}

// attach returns a connection on which the ring has been handed over, or -1.
static int attach(int file) {
  struct { struct header header; char magic[4]; uint32_t version; uint16_t first_board, boards, lane, lanes; uint64_t flags; }
      hello = {{HELLO, 24}, {'K', 'B', 'R', 'D'}, 2, first_board, boards, 0, 1, 0};
  union { struct cmsghdr header; char room[CMSG_SPACE(sizeof file)]; } rights = {
      {.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
  memcpy(CMSG_DATA(&rights.header), &file, sizeof file);
  struct msghdr message = {.msg_iov = &(struct iovec){&hello, sizeof hello}, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
  struct sockaddr_un address = {AF_UNIX, "boards.sock"};
  int link = socket(AF_UNIX, SOCK_STREAM, 0);
  check(link >= 0, "socket");
  for (int i = 0; i < run_count; i++) runs[i].welcomed = false;
  if (connect(link, (struct sockaddr *)&address, sizeof address) == 0 && sendmsg(link, &message, MSG_NOSIGNAL) > 0) return link;
  close(link);
  return -1;
}

int main(void) {
  first_board = setting("KESTREL_FIRST_BOARD"), boards = setting("KESTREL_BOARDS");
  uint64_t size = setting("KESTREL_RING_BYTES") / 8 * 8;
  int file = memfd_create("ring", 0);
  check(file >= 0 && ftruncate(file, sizeof *ring + size) == 0, "the ring's file");
  ring = mmap(NULL, sizeof *ring + size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0);
  check(ring != MAP_FAILED, "the ring's memory");
  memcpy(ring->magic, "KRNG", 4), ring->version = 1, ring->size = size;

  struct pollfd link = {.fd = -1, .events = POLLIN};
  for (int64_t seen = now_ns(); now_ns() < seen + AWAY_S * 1000000000ll;) {
    if (link.fd < 0) link.fd = attach(file);
    if (link.fd >= 0) seen = now_ns();
    if (poll(&link, 1, TICK_MS) > 0 && !receive(link.fd)) close(link.fd), link.fd = -1, usleep(TICK_MS * 1000);
    write_beam();
    if (link.fd >= 0) send_marks(link.fd);
  }
  return 0;
}
