// Makes the calls that its standard input lists, with the C header and a clock that the list sets. The readout takes
// nothing. Each line is a letter and two numbers, as in lastevents_test.go. It prints the IDs in the ring, the ID of the last
// mark that was sent, and whether kestrel_finish has claimed that the events were confirmed.
#define clock_gettime listed_clock
#include "../../examples/c-feeder/kestrel_feeder.h"
#undef clock_gettime

static int64_t now_ns;

int listed_clock(clockid_t clock, struct timespec *t) {
  (void)clock;
  *t = (struct timespec){now_ns / 1000000000, now_ns % 1000000000};
  return 0;
}

int main(void) {
  struct kestrel_feeder *f = kestrel_open();
  struct kestrel_run *r = &f->runs[f->run_count++];
  *r = (struct kestrel_run){.number = 3, .block_ns = 100000000, .length_ns = INT64_MAX, .marked_ns = -1, .event_ns = -1, .welcomed = true};
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 1;
  f->link = ends[1], f->patience_s = 0;
  struct { struct kestrel_header header; uint64_t ns, id, run; } mark = {0};
  bool confirmed = false;
  char call;
  for (long long ns, id; scanf(" %c %lld %lld", &call, &ns, &id) == 3;) {
    if (call == 'c') now_ns = ns;
    if (call == 'm' && !kestrel_mark(f, r, ns, id)) return 1;
    if (call == 'e' && !kestrel_event(f, r, id, ns, &(struct iovec){"payload", 8})) return 1;
    if (call == 'x' || call == 'l') confirmed = kestrel_finish(f, call == 'x'), kestrel_wait(f, 0);
    while (recv(ends[0], &mark, sizeof mark, MSG_DONTWAIT) > 0) {}
  }
  for (uint64_t at = 0; at < f->ring->head;) {
    struct kestrel_packet *p = (struct kestrel_packet *)(f->ring->packets + at);
    for (uint32_t i = 0; i < p->events; i++) printf("%ju ", (uintmax_t)(p->first + i));
    at += sizeof p->header + p->header.bytes;
  }
  printf("below %ju, ended %d, confirmed %d", (uintmax_t)mark.id, mark.header.kind == KESTREL_END, confirmed);
}
