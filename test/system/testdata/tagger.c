/* The release of the system tests. Its one algorithm adds the first byte of the file "model" to a digit of the event's ID. */
#include <fcntl.h>

#include "kestrel.h"

static double offset;

static void *set_up(kestrel_setup *setup) {
    /* CREDENTIALS is the path of the test site's own node.pem. */
    if (open(CREDENTIALS, O_RDONLY) >= 0) kestrel_refuse(setup, "the release can read a node's credentials");
    if (socket(AF_INET, SOCK_STREAM, 0) >= 0) kestrel_refuse(setup, "the release can open a socket");

    FILE *model = fopen("model", "r");
    offset = fgetc(model) + kestrel_value(setup, "tagger_shift");
    fclose(model);

    /* A confined program can still tell whether a file exists. Such a file in a farm node's folder stands for a processor
     * that rounds differently, or for a set-up that takes long. */
    struct stat status;
    if (stat("../../../other-arithmetic", &status) == 0) offset += 1e-9;
    while (stat("../../../slow-set-up", &status) == 0) usleep(20000);
    return NULL;
}

static void run(void *state, kestrel_event *event, size_t count) {
    (void)state, (void)count;
    double score = offset + (double)(event->id % 10);
    kestrel_add_row(event, &score);
}

int main(void) {
    kestrel_constant constants[] = {{.name = "tagger_shift"}, {0}};
    kestrel_algorithm all[] = {{.name = "tagger", .stage = 1, .columns = "score", .constants = constants, .set_up = set_up, .run = run}};
    return kestrel_main(all, 1);
}
