/* The algorithms of package menutest, in C. Macros give the variants that the tests need. */
#include <fcntl.h>

#include "kestrel.h"

#ifndef SUM_OFFSET
#define SUM_OFFSET 0
#endif
#ifndef EXTRA /* is added to every particle */
#define EXTRA 0
#endif
#ifndef ON_SET_UP
#define ON_SET_UP
#endif
#ifndef BEFORE_MAIN
#define BEFORE_MAIN
#endif

enum { PANIC = 1, EXIT, SPIN, SLEEP, SCRIBBLE, SPOIL, EXHAUST };

static double gain;

/* A confined program can still tell whether a file exists, which lets a test stand in for another processor. */
static inline int exists(const char *path) {
    struct stat status;
    return stat(path, &status) == 0;
}

static void *set_up(kestrel_setup *setup) {
    gain = kestrel_board_value(setup, "toy_gain", 0);
    ON_SET_UP;
    double *own = malloc(sizeof gain);
    *own = gain;
    return own;
}

static void obey(kestrel_event *event, int place) {
    kestrel_payload orders = kestrel_board(event, 1);
    if (orders.presence != KESTREL_PRESENT || event->boards != 2) return;
    switch (orders.data[place]) {
    case PANIC:
        kestrel_fail(event, "poison");
        break;
    case EXIT:
        abort();
    case SPIN:
        for (volatile int spinning = 1; spinning;) continue;
        break;
    case SCRIBBLE:
        *(volatile uint8_t *)orders.data = 0;
        break;
    case SPOIL: /* overwrites the tables of the batch's earlier events, and then crashes */
        memset(event->worker_->exchange->values, 0, event->worker_->exchange->values_used * sizeof(double));
        abort();
    case EXHAUST:
        kestrel_exhausted(event);
        break;
    }
}

static void particles(void *state, kestrel_event *events, size_t count) {
    for (kestrel_event *event = events; event < events + count; event++) {
        obey(event, 0);
        kestrel_payload payload = kestrel_board(event, 0);
        for (size_t at = 0; at < payload.size; at += sizeof(double)) {
            double pt = payload.data[at];
            if (event->boards == 2) memcpy(&pt, payload.data + at, sizeof pt);
            pt = pt * *(double *)state + EXTRA;
            kestrel_add_row(event, &pt);
        }
    }
}

static void sum(void *state, kestrel_event *event, size_t count) {
    (void)state, (void)count;
    obey(event, 1);
    kestrel_table all = kestrel_need(event, 0);
    double row[] = {0, 0};
    for (size_t i = 0; i < all.rows; i++) {
        row[0] += all.values[i];
        if (all.values[i] > row[1]) row[1] = all.values[i];
    }
    row[1] += SUM_OFFSET;
    kestrel_add_row(event, row);
}

int main(void) {
    kestrel_constant constants[] = {{.name = "toy_gain", .default_value = 1, .min = 0, .max = HUGE_VAL, .by_board = 1}, {0}};
    kestrel_algorithm all[] = {
        {.name = "toy_particles", .stage = 1, .doc = "A \"particle\"\n\\ in µm: #1", .columns = "pt", .constants = constants, .start_boards = "0-1", .batch = 16, .set_up = set_up, .run = particles},
        {.name = "toy_sum", .stage = 2, .columns = "sum, highest", .needs = "toy_particles", .run = sum},
    };
    BEFORE_MAIN;
    return kestrel_main(all, 2);
}
