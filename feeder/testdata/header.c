// Checks the C header against a ring that no readout takes from. It exits 0 if the check that its argument names holds.
#define clock_gettime stepped_clock
#include "../../examples/c-feeder/kestrel_feeder.h"
#undef clock_gettime

int clock_gettime(clockid_t clock, struct timespec *t);
static int step_s;

int stepped_clock(clockid_t clock, struct timespec *t) {
  int failed = clock_gettime(clock, t);
  t->tv_sec += clock == CLOCK_REALTIME ? step_s : 0;
  return failed;
}

int main(int argc, char **argv) {
  struct kestrel_feeder *f = kestrel_open();
  struct kestrel_run *r = &f->runs[f->run_count++];
  *r = (struct kestrel_run){.number = 1, .block_ns = 1000000000, .length_ns = INT64_MAX, .marked_ns = -1, .event_ns = -1};
  if (argc > 1 && strcmp(argv[1], "patience") == 0) {
    f->seen -= 1799 * INT64_C(1000000000);
    bool waits = kestrel_wait(f, 0);
    r->ended = 1;
    waits &= kestrel_wait(f, 0);
    r->ended = 2;
    return !waits || kestrel_wait(f, 0);
  }
  if (argc > 1 && strcmp(argv[1], "jump") == 0) {
    uint64_t ids[] = {7, 8, 9 | 1 << 16, 10, 11};
    bool written = true;
    for (int i = 0; i < 5; i++) written &= kestrel_event(f, r, ids[i], i, &(struct iovec){"payload", 8});
    return !written || !kestrel_mark(f, r, 5, 12);
  }
  if (argc > 1 && strcmp(argv[1], "mark") == 0) {
    struct iovec payload = {"payload", 8};
    bool written = kestrel_mark(f, r, 0, 7) && kestrel_event(f, r, 7, 1, &payload) && kestrel_mark(f, r, r->block_ns, 8 | 1 << 20);
    return !written || !kestrel_event(f, r, 8, r->block_ns, &payload) || r->boundaries[1] != 8 || kestrel_event(f, r, 8, r->block_ns, &payload);
  }
  if (argc > 1 && strcmp(argv[1], "time") == 0) {
    struct iovec payload = {"payload", 8};
    r->began = kestrel_clock(CLOCK_MONOTONIC);
    bool written = kestrel_mark(f, r, 0, 7) && kestrel_event(f, r, 7, 1, &payload) && kestrel_mark(f, r, 2 | INT64_C(1) << 40, 8);
    if (!written || r->marked_id != 8 || !kestrel_event(f, r, 8, 3, &payload) || r->blocks != 1) return 1;
    return !kestrel_mark(f, r, 4 | INT64_C(1) << 40, 9) || !kestrel_event(f, r, 9, 5 | INT64_C(1) << 40, &payload) || r->blocks != 1100;
  }
  if (argc > 1 && strcmp(argv[1], "little") == 0) { // an event's time, and then a mark's, is 34 ms too late
    struct iovec payload = {"payload", 8};
    r->began = kestrel_clock(CLOCK_MONOTONIC) + INT64_C(3600000000000);
    bool written = kestrel_mark(f, r, 0, 7) && kestrel_event(f, r, 7, 1 | 1 << 25, &payload) && kestrel_mark(f, r, 2, 8) && kestrel_event(f, r, 8, 2, &payload);
    written = written && kestrel_mark(f, r, 3 | 1 << 25, 9) && kestrel_event(f, r, 9, 3, &payload);
    return !written || !kestrel_mark(f, r, 4, 10) || r->marked_id != 10;
  }
  if (argc > 1 && strcmp(argv[1], "early") == 0) { // event 9 was at 30 ns, and event 12 is the one that is too late
    int64_t times[] = {10, 20, 15, 40, 50, 90, 70, 80};
    bool written = kestrel_mark(f, r, 0, 7);
    for (int i = 0; i < 8; i++) written &= kestrel_event(f, r, 7 + i, times[i], &(struct iovec){"payload", 8});
    written &= kestrel_mark(f, r, 81, 15);
    struct kestrel_packet *packet = (struct kestrel_packet *)f->ring->packets;
    int64_t *eighth = (int64_t *)((char *)(packet + 1) + 6 * 4 + 2 * 40 - 16);
    return !written || packet->first != 7 || packet->events != 5 || *eighth != 20;
  }
  if (argc > 1 && strcmp(argv[1], "behind") == 0) { // a mark is 34 ms too late, and still behind the clock
    struct iovec payload = {"payload", 8};
    bool written = kestrel_mark(f, r, 0, 7) && kestrel_event(f, r, 7, 1, &payload) && kestrel_mark(f, r, 2 | 1 << 25, 8) && kestrel_event(f, r, 8, 3, &payload);
    written = written && kestrel_mark(f, r, 4, 9) && kestrel_event(f, r, 9, 5, &payload) && !kestrel_event(f, r, 10, 2, &payload);
    return !written || !kestrel_mark(f, r, 1 << 26, 10) || r->event_ns != 5 || r->marked_id != 10;
  }
  if (argc > 1 && strcmp(argv[1], "outage") == 0) { // an earlier process had reached ID 104 in block 1
    f->run_count = 0;
    kestrel_take_welcome(f, &(struct kestrel_welcome){.run = 1, .start = 1, .block_ns = 10, .status = {.next_block = 2, .taken_ns = 12, .taken_id = 104}}, "");
    if (!kestrel_mark(f, r, 45, 115) || r->boundaries[2] != 112 || r->boundaries[3] != 113 || r->boundaries[4] != 114) return 1;
    return !kestrel_mark(f, r, 65, 115) || r->boundaries[5] != 115 || r->boundaries[6] != 115; // a gap in the beam
  }
  if (argc > 1 && strcmp(argv[1], "clock") == 0) { // the clock is set back in run 2, whose end the feeder misses
    f->run_count = 0;
    kestrel_take_welcome(f, &(struct kestrel_welcome){.run = 2, .start = kestrel_clock(CLOCK_REALTIME), .block_ns = 1000000000}, "");
    step_s = -600, r->welcomed = false;
    if (kestrel_run(f) != r) return 1;
    kestrel_take_welcome(f, &(struct kestrel_welcome){.run = 3, .start = kestrel_clock(CLOCK_REALTIME), .block_ns = 1000000000}, "");
    kestrel_take_welcome(f, &(struct kestrel_welcome){.run = 1, .start = 1, .block_ns = 1000000000}, "");
    return f->run_count != 1 || r->number != 3;
  }
  if (argc > 1 && strcmp(argv[1], "restart") == 0) { // the clock was set forward before this process joined the run
    struct { struct kestrel_header header; struct kestrel_welcome welcome; char json[32]; } message = {
        {KESTREL_WELCOME, sizeof message - 8}, {.run = 2, .start = kestrel_clock(CLOCK_REALTIME), .block_ns = 1000000000}, "{\"beam_time_ns\":1000}"};
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) || write(ends[0], &message, sizeof message) < 0) return 1;
    f->run_count = 0, f->link = ends[1], f->asked = kestrel_clock(CLOCK_MONOTONIC), step_s = 600;
    if (!kestrel_wait(f, 1000) || recv(ends[0], &message, 8, MSG_DONTWAIT) != 8 || message.header.kind != KESTREL_JOINED) return 1;
    return kestrel_run(f) != r || kestrel_now(r) > INT64_C(300000000000);
  }
  if (argc > 1 && strcmp(argv[1], "finish") == 0) { // the last event is still held back, and has no mark
    struct { struct kestrel_header header; struct kestrel_status status; uint64_t run; } released = {{KESTREL_STATUS, 56}, {1, 2, 8, 8, 0, KESTREL_ENDED}, 1};
    struct { struct kestrel_header header; uint64_t ns, id, run; } mark = {0};
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 1;
    f->link = ends[1], f->patience_s = 1, r->welcomed = true;
    if (!kestrel_mark(f, r, 0, 7) || !kestrel_event(f, r, 7, 1, &(struct iovec){"payload", 8}) || kestrel_finish(f, true)) return 1;
    while (recv(ends[0], &mark, sizeof mark, MSG_DONTWAIT) > 0) {}
    return mark.header.kind != KESTREL_END || mark.id != 8 || write(ends[0], &released, sizeof released) < 0 || !kestrel_finish(f, true);
  }
  if (argc > 1 && strncmp(argv[1], "finished", 8) == 0) { // the site has finished the run meanwhile, with or without event 7
    bool taken = strcmp(argv[1], "finished-with") == 0;
    struct { struct kestrel_header header; struct kestrel_status status; uint64_t run; } over = {{KESTREL_STATUS, 56}, {0, 0, 7 + taken, 7 + taken, 0, KESTREL_OVER}, 1};
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) || write(ends[0], &over, sizeof over) < 0) return 1;
    f->link = ends[1];
    return !kestrel_mark(f, r, 0, 7) || !kestrel_event(f, r, 7, 1, &(struct iovec){"payload", 8}) || kestrel_finish(f, true) != taken;
  }
  if (argc > 1 && strncmp(argv[1], "followed", 8) == 0) { // the same, but the next run's welcome comes first
    bool taken = strcmp(argv[1], "followed-with") == 0;
    struct { struct kestrel_header header; struct kestrel_welcome welcome; } next = {
        {KESTREL_WELCOME, sizeof next.welcome}, {.run = 2, .start = r->start + 1000000000, .block_ns = r->block_ns}};
    struct { struct kestrel_header header; struct kestrel_status status; uint64_t run; } over = {{KESTREL_STATUS, 56}, {0, 0, 7 + taken, 7 + taken, 0, KESTREL_OVER}, 1};
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) || write(ends[0], &next, sizeof next) < 0 || write(ends[0], &over, sizeof over) < 0) return 1;
    f->link = ends[1], r->welcomed = false;
    return !kestrel_mark(f, r, 0, 7) || !kestrel_event(f, r, 7, 1, &(struct iovec){"payload", 8}) || kestrel_finish(f, true) != taken;
  }
  if (argc > 1 && strcmp(argv[1], "leave") == 0) { // the last event's ID has jumped, and the one before is taken and has no result
    struct { struct kestrel_header header; struct kestrel_status status; uint64_t run; } taken = {{KESTREL_STATUS, 56}, {1, 2, 8, 0, 0, 0}, 1};
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) || write(ends[0], &taken, sizeof taken) < 0) return 1;
    f->link = ends[1], f->patience_s = 1, r->welcomed = true;
    if (!kestrel_mark(f, r, 0, 7) || !kestrel_event(f, r, 7, 1, &(struct iovec){"payload", 8}) || !kestrel_event(f, r, 1 << 30, 2, &(struct iovec){"payload", 8})) return 1;
    return !kestrel_finish(f, false) || r->marked_id != 8 || r->head_id != 8;
  }
  if (argc > 1 && strcmp(argv[1], "posted") == 0) { // the readout asks for a mark in each 100 ms, and the program makes one in each 4
    struct { struct kestrel_header header; uint64_t ns, id, run; } mark;
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 1;
    f->run_count = 0, f->link = ends[1];
    kestrel_take_welcome(f, &(struct kestrel_welcome){.run = 2, .start = 1, .block_ns = 250000000}, "{\"mark_every_ns\":100000000}");
    for (uint64_t id = 0; id < 90; id++)
      if (!kestrel_mark(f, r, id * 4000000, id) || !kestrel_event(f, r, id, id * 4000000, &(struct iovec){"payload", 8})) return 1;
    _Atomic uint64_t *posts = (_Atomic uint64_t *)((char *)f->ring + 192), *slot = posts + 1 + *posts % 2 * 4;
    if (slot[0] != 2 || slot[1] != 1 || slot[2] != 356000000 || slot[3] != 89) return 1;
    f->patience_s = 0, kestrel_finish(f, false), kestrel_wait(f, 0);
    int64_t sent_ms[] = {0, 100, 200, 250, 252, 352, 356};
    for (int i = 0; i < 7; i++)
      if (recv(ends[0], &mark, sizeof mark, MSG_DONTWAIT) <= 0 || (int64_t)mark.ns / 1000000 != sent_ms[i]) return 1;
    return mark.id != 90 || recv(ends[0], &mark, sizeof mark, MSG_DONTWAIT) > 0;
  }
  f->boards = 2;
  bool taken = kestrel_event(f, r, 7, 0, (struct iovec[]){{calloc(1, 9 << 20), 9 << 20}, {"payload", 8}});
  struct kestrel_packet *packet = (struct kestrel_packet *)f->ring->packets;
  char *record = (char *)(packet + 1) + 8; // the small fragment, and then the other's stub
  if (memcmp(record + 8, "payload", 8) || memcmp(record + 40, (char[16]){0x4B, 1}, 16)) return 1;
  return taken || f->ring->head <= KESTREL_MAX_EVENT_BYTES || packet->first != 7 || packet->events != 1;
}
