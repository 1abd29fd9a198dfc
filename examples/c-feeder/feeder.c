// A board driver in C. Its boards see one collision each millisecond, and every fragment's payload is the event's ID.
//
//	cc -O2 -o feeder feeder.c
//
// Name it in the site file, as `board_program: [./feeder]`.
#include "kestrel_feeder.h"

enum { SPACING_NS = 1000000 };

static uint64_t id_at(int64_t beam_ns) { return (beam_ns + SPACING_NS - 1) / SPACING_NS; }

int main(void) {
  struct kestrel_feeder *feeder = kestrel_open();
  struct iovec payloads[feeder->boards];
  uint64_t id;
  for (int b = 0; b < feeder->boards; b++) payloads[b] = (struct iovec){&id, sizeof id};

  while (kestrel_wait(feeder, 4)) {
    struct kestrel_run *run = kestrel_run(feeder);
    if (!run) continue;
    if (run->marked_ns < 0) { // A driver that joins a run late says where the earlier blocks began.
      for (int64_t ns = 0; ns < run->taken_ns; ns += run->block_ns) kestrel_mark(feeder, run, ns, id_at(ns));
      kestrel_mark(feeder, run, run->taken_ns, id_at(run->taken_ns));
    }
    int64_t now = kestrel_now(run);
    for (id = id_at(run->marked_ns); id < id_at(now); id++) kestrel_event(feeder, run, id, id * SPACING_NS, payloads);
    kestrel_mark(feeder, run, now, id_at(now));
  }
  return 0;
}
