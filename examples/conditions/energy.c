/* The algorithm of a calorimeter with eight cells. It reads the condition "gains", whose payload is a text with each
 * cell's ADC counts for one GeV. */
#include "kestrel.h"

enum { CELLS = 8 };

static void *read_gains(kestrel_setup *setup) {
    kestrel_bytes payload = kestrel_condition(setup, "gains");
    char *text = strndup((const char *)payload.data, payload.size), *rest = text;
    double *gains = calloc(CELLS, sizeof *gains);
    for (int cell = 0; cell < CELLS; cell++) {
        gains[cell] = strtod(rest, &rest);
        if (!(gains[cell] > 10 && gains[cell] < 1000)) kestrel_refuse(setup, "gains needs eight numbers from 10 to 1000");
    }
    free(text);
    return gains;
}

static void sum_energy(void *state, kestrel_event *events, size_t count) {
    const double *gains = state;
    for (kestrel_event *event = events; event < events + count; event++) {
        double gev = 0, cells = 0;
        for (int cell = 0; cell < CELLS; cell++) {
            kestrel_payload board = kestrel_board(event, cell);
            double counts = board.size >= 2 ? board.data[0] + 256 * board.data[1] : 0;
            gev += counts / gains[cell];
            cells += counts > 0;
        }
        kestrel_add_row(event, (double[]){gev, cells});
    }
}

int main(void) {
    kestrel_algorithm all[] = {
        {.name = "energy", .stage = 1, .columns = "gev cells", .conditions = "gains", .set_up = read_gains, .run = sum_energy},
    };
    return kestrel_main(all, 1);
}
