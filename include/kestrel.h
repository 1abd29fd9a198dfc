/* kestrel.h, version 1: write trigger algorithms for Kestrel in C or C++.
 *
 * An algorithm reads events and fills a table of candidates for each. Describe your algorithms in an array, and pass the
 * array to kestrel_main:
 *
 *     static void count_bytes(void *state, kestrel_event *events, size_t count) {
 *         for (size_t i = 0; i < count; i++) {
 *             double row[] = {(double)kestrel_board(&events[i], 0).size};
 *             kestrel_add_row(&events[i], row);
 *         }
 *     }
 *
 *     int main(void) {
 *         kestrel_algorithm all[] = {{.name = "sizes", .stage = 1, .columns = "bytes", .run = count_bytes}};
 *         return kestrel_main(all, 1);
 *     }
 *
 * There is no library to link. Put the program in a folder, and store it with `kestrel release put`. A program that was
 * built with this header runs under every later version of Kestrel. docs/releases.md is the manual.
 *
 * An event's rows must depend only on that event, the tables that the algorithm needs, and its set-up. They must not
 * depend on earlier events, the other events of a batch, a clock or random numbers.
 *
 * The header needs 64-bit Linux, and GCC or Clang with -std=gnu11, -std=c++11 or later.
 */
#ifndef KESTREL_H
#define KESTREL_H

#include <stddef.h>
#include <stdint.h>

#define KESTREL_HEADER_VERSION 1

/* A constant is a number that a menu may set. A menu's value must lie from min to max, unless both are 0. */
typedef struct {
    const char *name;
    double default_value, min, max;
    int by_board; /* not 0 if a menu may give each board its own value */
} kestrel_constant;

/* Bytes that belong to Kestrel. They are aligned to 8 bytes, and a write to them ends the process. */
typedef struct {
    const uint8_t *data;
    size_t size;
} kestrel_bytes;

typedef enum {
    KESTREL_PRESENT,
    KESTREL_ABSENT, /* the board is masked, or its fragment was damaged or missing */
    /* The board has not been fetched yet, because Kestrel is building the event in steps. The algorithm may return at
     * once. Kestrel throws its rows away, fetches the board, and runs the algorithm again. */
    KESTREL_NOT_FETCHED
} kestrel_presence;

/* A payload is what one board measured in one event. Its size is a multiple of 8, and is 0 unless the board is present. */
typedef struct {
    const uint8_t *data;
    size_t size;
    kestrel_presence presence;
} kestrel_payload;

/* A table has a row of values for each candidate. Column c of row r is values[r * columns + c]. */
typedef struct {
    const double *values;
    size_t rows, columns;
} kestrel_table;

/* A set-up is what an algorithm gets before its first event. Fields that end in an underscore are private. */
typedef struct {
    uint32_t boards; /* in the detector */
    kestrel_bytes records_;
    char *refusal_;
} kestrel_setup;

/* An event is valid only during one call of an algorithm. Fields that end in an underscore are private. */
typedef struct {
    uint32_t fill;   /* the number of the fill in which the event was taken */
    uint64_t id;     /* identifies the event within its fill */
    uint32_t boards; /* in the detector */
    uint64_t work;   /* starts at 0; add the steps taken, as a measure of cost that is the same on every machine */
    const uint8_t *arena_;
    const uint32_t *offsets_;
    struct kestrel_worker_ *worker_;
    struct kestrel_request_ *request_;
    uint32_t status_;
    double *values_;
    size_t columns_, length_, capacity_;
} kestrel_event;

/* Only name, stage, columns and run are required. Names are lower-case letters, digits and underscores. A list is one
 * string with spaces between its items. */
typedef struct {
    const char *name;
    int version; /* a label for people; 0 means 1 */
    int stage;   /* 1 if the algorithm is cheap enough for either stage, and 2 if only stage two may use it */
    const char *doc;
    const char *columns;               /* names the values of a row */
    const char *needs;                 /* names the algorithms whose tables this one reads */
    const kestrel_constant *constants; /* an array that ends with a constant whose name is NULL */
    const char *conditions;            /* names the conditions that set_up reads */
    const char *start_boards;          /* the boards that it reads in every event, such as "0-47 100" */
    int needs_whole;                   /* not 0 if it reads other boards than those in most events */
    int batch;                         /* the most events that run takes at once, up to 1024; 0 means 1 */

    /* set_up loads models and builds lookup tables, and returns the state that the other two functions get. Keep
     * constants in that state, since one process may set an algorithm up with several. If the process has only one
     * thread and no open file after all set-ups, Kestrel forks it for each worker. The workers then share that
     * memory, and a worker that crashes is replaced at once. Otherwise each worker is a process that is set up anew. */
    void *(*set_up)(kestrel_setup *setup);
    /* start_worker is called once in each worker. It starts threads and opens devices, which a fork would not copy. It
     * returns the state that run gets. */
    void *(*start_worker)(void *state);
    /* run adds rows to each event's table. It must not keep any pointer into the events. Several threads may work on
     * different events, and must all finish before run returns. A crash or an uncaught exception sends only the event
     * that causes it to the debug stream. */
    void (*run)(void *state, kestrel_event *events, size_t count);
} kestrel_algorithm;

/* kestrel_main serves Kestrel until the process is no longer needed, and returns the program's exit status. */
static inline int kestrel_main(const kestrel_algorithm *algorithms, size_t count);

/* These are for set_up. */

/* kestrel_value returns the value of one of the algorithm's constants. */
static inline double kestrel_value(kestrel_setup *setup, const char *constant);
/* kestrel_board_value returns a constant's value for one board, whether or not the menu gives it by board. */
static inline double kestrel_board_value(kestrel_setup *setup, const char *constant, uint32_t board);
/* kestrel_condition returns the payload of one of the algorithm's conditions, which stays valid for the life of the
 * process. The release's folder must have a default payload in the file conditions/NAME. See docs/calibrating.md. */
static inline kestrel_bytes kestrel_condition(kestrel_setup *setup, const char *name);
/* kestrel_refuse makes the set-up fail. The operator sees the reason. An exception from set_up does the same. */
static inline void kestrel_refuse(kestrel_setup *setup, const char *reason);

/* These are for run. */

static inline kestrel_payload kestrel_board(kestrel_event *event, uint32_t board);
/* kestrel_beam_ns returns the nanoseconds from the fill's start to the collision, or 0 if every board is absent. */
static inline int64_t kestrel_beam_ns(kestrel_event *event);
/* kestrel_need returns the table of one of the algorithms in needs, counting from 0. */
static inline kestrel_table kestrel_need(const kestrel_event *event, size_t index);
/* kestrel_add_row copies a row, which must have a value for each column. A table may have 16,777,216 values. */
static inline void kestrel_add_row(kestrel_event *event, const double *row);
/* kestrel_exhausted says that the algorithm has run out of steps on the event, which is then saved to the debug stream. */
static inline void kestrel_exhausted(kestrel_event *event);
/* kestrel_fail says that the algorithm cannot handle the event, which is then saved to the debug stream. */
static inline void kestrel_fail(kestrel_event *event, const char *reason);

/* The rest of this file is the implementation. Kestrel's package internal/selection/boundary defines its protocol. */

#include <errno.h>
#include <math.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#if defined(__cplusplus) && defined(__cpp_exceptions)
#include <exception>
#endif

enum { KESTREL_NOT_RUN_, KESTREL_GOOD_, KESTREL_EXHAUSTED_, KESTREL_FAILED_, KESTREL_NEEDS_BOARD_ };
enum { KESTREL_SOCKET_ = 3, KESTREL_MESSAGE_ = 1024, KESTREL_EVENTS_ = 1 << 10, KESTREL_TABLE_ = 1 << 24, KESTREL_VALUES_ = 1 << 29 };
enum { KESTREL_HEAD_ = 8, KESTREL_TAIL_ = 24 }; /* the bytes of a fragment before and after its payload */
#define KESTREL_ABSENT_AT_ 0xffffffffu
#define KESTREL_UNFETCHED_AT_ 0xfffffffdu
#define KESTREL_SPEND_ 0xffffffffu

struct kestrel_request_ {
    uint32_t event, instance, together, needs_at, status, length;
    uint64_t values_at, work, nanoseconds;
};

struct kestrel_exchange_ {
    uint64_t progress;
    uint32_t running, setting_up;
    uint64_t values_used;
    uint8_t worker_padding[40];
    uint32_t stop, overwritten, first, end, fill, use_exhausted, hint_count;
    uint8_t kestrel_padding[36];
    uint32_t hints[1 << 6][2];
    struct {
        uint64_t id, offsets_at;
    } events[KESTREL_EVENTS_];
    struct kestrel_request_ requests[1 << 18];
    uint32_t needs[1 << 22];
    double values[KESTREL_VALUES_];
};

struct kestrel_instance_ {
    const kestrel_algorithm *algorithm;
    void *state;
    size_t needs, columns;
};

struct kestrel_worker_ {
    const kestrel_algorithm *algorithms;
    size_t algorithm_count;
    struct kestrel_instance_ *instances;
    size_t instance_count;
    uint32_t boards;
    const uint8_t *arena;
    struct kestrel_exchange_ *exchange;
    size_t values; /* how many the exchange has room for, which tight resource limits can make fewer than all */
    int orders, replies, scoped;
    uint64_t wall, cpu; /* as of the stopwatch's last lap */
    kestrel_event events[KESTREL_EVENTS_];
    char answer[KESTREL_MESSAGE_];
};

static inline void kestrel_require_(int condition, const char *what) {
    if (!condition) {
        fprintf(stderr, "kestrel.h: %s\n", what);
        _exit(1);
    }
}

/* Events. */

static inline void kestrel_append_(kestrel_event *event, const void *values, size_t count) {
    if (event->length_ + count > event->capacity_) {
        event->capacity_ = 2 * (event->length_ + count);
        event->values_ = (double *)realloc(event->values_, event->capacity_ * sizeof(double));
        kestrel_require_(event->values_ != NULL, "there is no memory for a table");
    }
    memcpy(event->values_ + event->length_, values, count * sizeof(double));
    event->length_ += count;
}

/* A higher status overrides a lower one, and discards what the event has been given so far. */
static inline int kestrel_raise_(kestrel_event *event, uint32_t status) {
    if (event->status_ >= status) return 0;
    event->status_ = status;
    event->length_ = 0;
    return 1;
}

static inline void kestrel_exhausted(kestrel_event *event) { kestrel_raise_(event, KESTREL_EXHAUSTED_); }

static inline void kestrel_fail(kestrel_event *event, const char *reason) {
    char text[KESTREL_MESSAGE_] = {0};
    snprintf(text, sizeof text, "%s", reason);
    if (kestrel_raise_(event, KESTREL_FAILED_)) kestrel_append_(event, text, sizeof text / sizeof(double));
}

static inline void kestrel_add_row(kestrel_event *event, const double *row) {
    if (event->length_ + event->columns_ > KESTREL_TABLE_) kestrel_exhausted(event);
    if (event->status_ == KESTREL_GOOD_) kestrel_append_(event, row, event->columns_);
}

static inline kestrel_payload kestrel_board(kestrel_event *event, uint32_t board) {
    kestrel_payload payload = {NULL, 0, KESTREL_ABSENT};
    uint32_t at = board < event->boards ? event->offsets_[board] : KESTREL_ABSENT_AT_, length;
    if (at == KESTREL_UNFETCHED_AT_) {
        double number = board;
        kestrel_raise_(event, KESTREL_NEEDS_BOARD_);
        if (event->length_ < event->boards) kestrel_append_(event, &number, 1);
        payload.presence = KESTREL_NOT_FETCHED;
    } else if (at != KESTREL_ABSENT_AT_) {
        memcpy(&length, event->arena_ + at + 4, sizeof length);
        payload.data = event->arena_ + at + KESTREL_HEAD_;
        payload.size = length - KESTREL_HEAD_ - KESTREL_TAIL_;
        payload.presence = KESTREL_PRESENT;
    }
    return payload;
}

static inline int64_t kestrel_beam_ns(kestrel_event *event) {
    int64_t ns = 0;
    for (uint32_t board = 0; board < event->boards; board++) {
        kestrel_payload payload = kestrel_board(event, board);
        if (payload.presence == KESTREL_PRESENT) memcpy(&ns, payload.data + payload.size + 8, sizeof ns);
        if (payload.presence != KESTREL_ABSENT) break;
    }
    return ns;
}

static inline kestrel_table kestrel_need(const kestrel_event *event, size_t index) {
    const struct kestrel_worker_ *w = event->worker_;
    kestrel_require_(index < w->instances[event->request_->instance].needs, "kestrel_need was asked for a table that is not in needs");
    const struct kestrel_request_ *need = &w->exchange->requests[w->exchange->needs[event->request_->needs_at + index]];
    size_t columns = w->instances[need->instance].columns;
    kestrel_table table = {w->exchange->values + need->values_at, need->length / columns, columns};
    return table;
}

/* Set-ups. */

static inline void kestrel_refuse(kestrel_setup *setup, const char *reason) { snprintf(setup->refusal_, KESTREL_MESSAGE_, "-%s", reason); }

/* kestrel_record_ finds the record whose key is prefix followed by name. Its data is NULL if there is none. */
static inline kestrel_bytes kestrel_record_(const kestrel_setup *setup, const char *prefix, const char *name) {
    kestrel_bytes found = {NULL, 0};
    for (const uint8_t *at = setup->records_.data; at < setup->records_.data + setup->records_.size;) {
        uint64_t lengths[2];
        memcpy(lengths, at, sizeof lengths);
        const uint8_t *key = at + sizeof lengths, *value = key + (lengths[0] + 7) / 8 * 8;
        if (lengths[0] == strlen(prefix) + strlen(name) && !memcmp(key, prefix, strlen(prefix)) && !memcmp(key + strlen(prefix), name, strlen(name))) {
            found.data = value;
            found.size = lengths[1];
        }
        at = value + (lengths[1] + 7) / 8 * 8;
    }
    return found;
}

static inline kestrel_bytes kestrel_declared_(kestrel_setup *setup, const char *prefix, const char *name) {
    kestrel_bytes found = kestrel_record_(setup, prefix, name);
    if (!found.data) snprintf(setup->refusal_, KESTREL_MESSAGE_, "-it asks for %s, which it has not declared", name);
    return found;
}

static inline double kestrel_number_(kestrel_bytes numbers, size_t index) {
    double number = 0;
    if (index < numbers.size / sizeof number) memcpy(&number, numbers.data + index * sizeof number, sizeof number);
    return number;
}

static inline double kestrel_value(kestrel_setup *setup, const char *constant) { return kestrel_number_(kestrel_declared_(setup, "constant/", constant), 0); }

static inline double kestrel_board_value(kestrel_setup *setup, const char *constant, uint32_t board) {
    kestrel_bytes table = kestrel_record_(setup, "by_board/", constant);
    return board < table.size / sizeof(double) ? kestrel_number_(table, board) : kestrel_value(setup, constant);
}

static inline kestrel_bytes kestrel_condition(kestrel_setup *setup, const char *name) { return kestrel_declared_(setup, "condition/", name); }

/* kestrel_map_ maps a whole file for the life of the process. It aligns the mapping, so that it can use huge pages. */
static inline void *kestrel_map_(int file, int protection, size_t *size) {
    const size_t huge_page = 2 << 20;
    struct stat status;
    kestrel_require_(fstat(file, &status) == 0, "cannot measure shared memory");
    *size = (size_t)status.st_size;
    uint8_t *room = (uint8_t *)mmap(NULL, *size + huge_page, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    kestrel_require_(room != MAP_FAILED, "cannot reserve addresses for shared memory");
    void *memory = mmap(room + (0 - (uintptr_t)room) % huge_page, *size, protection, MAP_SHARED | MAP_FIXED, file, 0);
    kestrel_require_(memory != MAP_FAILED, "cannot map shared memory");
    madvise(memory, *size, protection == PROT_READ ? MADV_HUGEPAGE : MADV_NORMAL); /* only speed depends on it */
    close(file);
    return memory;
}

static inline size_t kestrel_count_words_(const char *list) {
    size_t words = 0;
    for (; *list; list++) words += !strchr(" ,", *list) && strchr(" ,", list[1]);
    return words;
}

static inline void kestrel_set_up_(struct kestrel_worker_ *w, uint32_t boards, int file) {
    kestrel_setup setup = {boards, {NULL, 0}, w->answer};
    setup.records_.data = (const uint8_t *)kestrel_map_(file, PROT_READ, &setup.records_.size);
    kestrel_bytes name = kestrel_record_(&setup, "algorithm", "");
    int version = (int)kestrel_number_(kestrel_record_(&setup, "version", ""), 0);
    const kestrel_algorithm *a = w->algorithms, *end = a + w->algorithm_count;
    while (a < end && (strlen(a->name) != name.size || memcmp(a->name, name.data, name.size) || (a->version ? a->version : 1) != version)) a++;
    kestrel_require_(a < end, "the program lacks an algorithm that it has described");
    struct kestrel_instance_ instance = {a, NULL, (size_t)kestrel_number_(kestrel_record_(&setup, "needs", ""), 0), kestrel_count_words_(a->columns)};
    if (a->set_up) instance.state = a->set_up(&setup);
    w->instances = (struct kestrel_instance_ *)realloc(w->instances, (w->instance_count + 1) * sizeof instance);
    kestrel_require_(w->instances != NULL, "there is no memory for an instance");
    w->instances[w->instance_count++] = instance;
    w->boards = boards;
}

/* The description of the algorithms, in YAML. */

static inline void kestrel_print_text_(FILE *out, const char *text, size_t length) {
    fputc('"', out);
    for (size_t i = 0; i < length; i++) {
        unsigned char c = (unsigned char)text[i];
        fprintf(out, c < ' ' || c == '"' || c == '\\' ? "\\x%02x" : "%c", c);
    }
    fputc('"', out);
}

static inline void kestrel_print_field_(FILE *out, const char *key, const char *text) {
    fprintf(out, "%s: ", key);
    kestrel_print_text_(out, text, text ? strlen(text) : 0);
    fputs(", ", out);
}

static inline void kestrel_print_list_(FILE *out, const char *key, const char *list) {
    fprintf(out, "%s: [", key);
    while (list && *(list += strspn(list, " ,"))) {
        size_t length = strcspn(list, " ,");
        kestrel_print_text_(out, list, length);
        fputs(", ", out);
        list += length;
    }
    fputs("], ", out);
}

static inline void kestrel_print_number_(FILE *out, const char *key, double number) {
    if (number == HUGE_VAL || number == -HUGE_VAL) fprintf(out, "%s: %s.inf, ", key, number < 0 ? "-" : "");
    else fprintf(out, "%s: %.17e, ", key, number);
}

static inline void kestrel_describe_(struct kestrel_worker_ *w, int file) {
    FILE *out = fdopen(file, "w");
    kestrel_require_(out != NULL, "cannot write the list of algorithms");
    fputs("[\n", out);
    for (const kestrel_algorithm *a = w->algorithms; a < w->algorithms + w->algorithm_count; a++) {
        if (!a->run) snprintf(w->answer, KESTREL_MESSAGE_, "-algorithm %s has no run function", a->name ? a->name : "with no name");
        fprintf(out, " {version: %d, stage: %d, batch: %d, needs_whole: %s, ", a->version ? a->version : 1, a->stage, a->batch, a->needs_whole ? "true" : "false");
        kestrel_print_field_(out, "name", a->name);
        kestrel_print_field_(out, "doc", a->doc);
        kestrel_print_field_(out, "start_boards", a->start_boards);
        kestrel_print_list_(out, "columns", a->columns);
        kestrel_print_list_(out, "needs", a->needs);
        kestrel_print_list_(out, "conditions", a->conditions);
        fputs("constants: [", out);
        for (const kestrel_constant *c = a->constants; c && c->name; c++) {
            fprintf(out, "{by_board: %s, ", c->by_board ? "true" : "false");
            kestrel_print_field_(out, "name", c->name);
            kestrel_print_number_(out, "default", c->default_value);
            if (c->min != 0 || c->max != 0) {
                fputs("range: {", out);
                kestrel_print_number_(out, "min", c->min);
                kestrel_print_number_(out, "max", c->max);
                fputs("}", out);
            }
            fputs("}, ", out);
        }
        fputs("]},\n", out);
    }
    fputs(" ]\n", out);
    kestrel_require_(fclose(out) == 0, "cannot write the list of algorithms");
}

/* Rounds. */

static inline uint64_t kestrel_clock_(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return (uint64_t)now.tv_sec * 1000000000u + (uint64_t)now.tv_nsec;
}

/* kestrel_lap_ returns the processor time since the last lap. The processor's clock costs a system call, so a lap of under
 * 100 microseconds by the wall clock is taken not to have been interrupted. */
static inline uint64_t kestrel_lap_(struct kestrel_worker_ *w) {
    uint64_t used = kestrel_clock_(CLOCK_MONOTONIC) - w->wall;
    w->wall += used;
    if (used > 100000) {
        uint64_t cpu = kestrel_clock_(CLOCK_PROCESS_CPUTIME_ID);
        used = cpu > w->cpu ? cpu - w->cpu : 0;
    }
    w->cpu += used;
    return used;
}

static inline int kestrel_stopped_(struct kestrel_exchange_ *x) { return __atomic_load_n(&x->stop, __ATOMIC_ACQUIRE) != 0; }

static inline void kestrel_enter_(struct kestrel_exchange_ *x, uint32_t running) {
    __atomic_store_n(&x->progress, x->progress + 1, __ATOMIC_RELEASE);
    __atomic_store_n(&x->running, running, __ATOMIC_RELEASE);
}

/* kestrel_load_ prepares an event for a request. It returns 0 if a table that the algorithm needs has no rows to give. */
static inline int kestrel_load_(struct kestrel_worker_ *w, struct kestrel_request_ *r, kestrel_event *event) {
    struct kestrel_exchange_ *x = w->exchange;
    for (size_t need = 0; need < w->instances[r->instance].needs; need++) {
        uint32_t status = x->requests[x->needs[r->needs_at + need]].status;
        if (status != KESTREL_GOOD_ && (status != KESTREL_EXHAUSTED_ || !x->use_exhausted)) return 0;
    }
    event->fill = x->fill;
    event->id = x->events[r->event].id;
    event->boards = w->boards;
    event->work = 0;
    event->arena_ = w->arena;
    event->offsets_ = (const uint32_t *)(const void *)(w->arena + x->events[r->event].offsets_at);
    event->worker_ = w;
    event->request_ = r;
    event->status_ = KESTREL_GOOD_;
    event->columns_ = w->instances[r->instance].columns;
    event->length_ = 0;
    return 1;
}

static inline void kestrel_answer_(struct kestrel_worker_ *w, const kestrel_event *event, uint64_t nanoseconds) {
    struct kestrel_exchange_ *x = w->exchange;
    struct kestrel_request_ *r = event->request_;
    kestrel_require_(x->values_used + event->length_ < w->values, "the tables of one batch are too large");
    if (event->length_ > 0) memcpy(x->values + x->values_used, event->values_, event->length_ * sizeof(double));
    r->values_at = x->values_used;
    r->length = (uint32_t)(event->status_ == KESTREL_FAILED_ ? strlen((const char *)event->values_) : event->length_);
    r->work = event->work;
    r->nanoseconds = nanoseconds;
    __atomic_store_n(&r->status, event->status_, __ATOMIC_RELEASE);
    x->values_used += event->length_;
}

/* kestrel_call_ makes one call of an algorithm, for the requests that begin at first. */
static inline void kestrel_call_(struct kestrel_worker_ *w, uint32_t first) {
    struct kestrel_exchange_ *x = w->exchange;
    const struct kestrel_instance_ *instance = &w->instances[x->requests[first].instance];
    size_t count = 0;
    for (uint32_t i = 0; i < x->requests[first].together; i++) count += (size_t)kestrel_load_(w, &x->requests[first + i], &w->events[count]);
    if (count == 0) return;
    kestrel_enter_(x, first + 1);
    instance->algorithm->run(instance->state, w->events, count);
    /* An event that changed while it was read can leave the algorithm in a state that no real event could. */
    if (__atomic_load_n(&x->overwritten, __ATOMIC_SEQ_CST)) _exit(0);
    uint64_t each = kestrel_lap_(w) / count;
    for (size_t i = 0; i < count; i++) kestrel_answer_(w, &w->events[i], each);
}

static inline void kestrel_spend_(struct kestrel_worker_ *w, struct kestrel_request_ *r) {
    for (uint64_t used = 0; used < r->nanoseconds; used += kestrel_lap_(w)) {
        kestrel_enter_(w->exchange, 0);
        if (kestrel_stopped_(w->exchange)) return;
    }
    r->status = KESTREL_GOOD_;
}

static inline void kestrel_do_rounds_(struct kestrel_worker_ *w) {
    struct kestrel_exchange_ *x = w->exchange;
    for (;;) {
        char order;
        ssize_t got = read(w->orders, &order, 1);
        if (got < 0 && errno == EINTR) continue;
        if (got != 1) return;
        w->cpu = kestrel_clock_(CLOCK_PROCESS_CPUTIME_ID);
        w->wall = kestrel_clock_(CLOCK_MONOTONIC);
        for (uint32_t at = x->first; at < x->end && !kestrel_stopped_(x); at += x->requests[at].together) {
            if (x->requests[at].instance == KESTREL_SPEND_) kestrel_spend_(w, &x->requests[at]);
            else kestrel_call_(w, at);
        }
        kestrel_enter_(x, 0);
        if (write(w->replies, &order, 1) != 1) return;
    }
}

/* Commands. */

/* Kestrel sets this variable if it keeps signals inside the program with Landlock, and so needs each fork to do the same. */
#define KESTREL_SCOPED_ "KESTREL_SCOPED_SIGNALS"

/* kestrel_scope_signals_ lets this process signal only itself and its descendants. Older system headers lack these numbers. */
static inline int kestrel_scope_signals_(void) {
    const long create_ruleset = 444, restrict_self = 446;
    const uint64_t only_signals[] = {0, 0, 2};
    long rules = syscall(create_ruleset, only_signals, sizeof only_signals, 0L);
    return rules >= 0 && syscall(restrict_self, rules, 0L) == 0 && close((int)rules) == 0;
}

static inline void kestrel_fork_(struct kestrel_worker_ *w, int socket) {
    while (waitpid(-1, NULL, WNOHANG) > 0) continue; /* the workers that have died since the last fork */
    fflush(NULL);
    pid_t child = fork();
    if (child < 0) snprintf(w->answer, KESTREL_MESSAGE_, "-%s", strerror(errno));
    if (child == 0) {
        kestrel_require_(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && dup2(socket, KESTREL_SOCKET_) >= 0, "cannot start a worker");
        kestrel_require_(!w->scoped || kestrel_scope_signals_(), "cannot confine a worker's signals");
        strcpy(w->answer, "kestrel 1");
    }
    close(socket);
}

static inline void kestrel_attach_(struct kestrel_worker_ *w, const int *files) {
    size_t size;
    w->arena = (const uint8_t *)kestrel_map_(files[0], PROT_READ, &size);
    w->exchange = (struct kestrel_exchange_ *)kestrel_map_(files[1], PROT_READ | PROT_WRITE, &size);
    kestrel_require_(size > offsetof(struct kestrel_exchange_, values) && size <= sizeof *w->exchange, "the shared memory has an unexpected size");
    w->values = (size - offsetof(struct kestrel_exchange_, values)) / sizeof(double);
    w->orders = files[2];
    w->replies = files[3];
    for (struct kestrel_instance_ *i = w->instances; i < w->instances + w->instance_count; i++) {
        if (i->algorithm->start_worker) i->state = i->algorithm->start_worker(i->state);
    }
}

/* kestrel_obey_ waits for one command, obeys it, and leaves its answer in the worker. It returns 0 if there are no more. */
static inline int kestrel_obey_(struct kestrel_worker_ *w) {
    uint8_t command[5];
    int files[4] = {-1, -1, -1, -1};
    uint64_t control[CMSG_SPACE(sizeof files) / 8];
    struct iovec text = {command, sizeof command};
    struct msghdr message;
    memset(&message, 0, sizeof message);
    message.msg_iov = &text;
    message.msg_iovlen = 1;
    message.msg_control = control;
    message.msg_controllen = sizeof control;
    ssize_t got;
    while ((got = recvmsg(KESTREL_SOCKET_, &message, MSG_CMSG_CLOEXEC)) < 0 && errno == EINTR) continue;
    if (got != (ssize_t)sizeof command) return 0;
    struct cmsghdr *rights = CMSG_FIRSTHDR(&message);
    if (rights) memcpy(files, CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
    uint32_t number;
    memcpy(&number, command + 1, sizeof number);
    strcpy(w->answer, "+");
    switch (command[0]) {
    case 'D':
        kestrel_describe_(w, files[0]);
        close(files[1]);
        break;
    case 'U':
        kestrel_set_up_(w, number, files[0]);
        break;
    case 'F':
        kestrel_fork_(w, files[0]);
        break;
    case 'A':
        kestrel_attach_(w, files);
        break;
    default:
        strcpy(w->answer, "-version 1 of kestrel.h has no such command");
    }
    return 1;
}

static inline int kestrel_obey_or_refuse_(struct kestrel_worker_ *w) {
#if defined(__cplusplus) && defined(__cpp_exceptions)
    try {
        return kestrel_obey_(w);
    } catch (const std::exception &thrown) {
        snprintf(w->answer, KESTREL_MESSAGE_, "-%s", thrown.what());
        return 1;
    }
#else
    return kestrel_obey_(w);
#endif
}

static inline int kestrel_main(const kestrel_algorithm *algorithms, size_t count) {
    static struct kestrel_worker_ worker;
    struct kestrel_worker_ *w = &worker;
    if (!getenv("KESTREL_JUDGE_CHILD")) {
        fputs("Kestrel starts this program itself. Store its folder with `kestrel release put FOLDER --name NAME`.\n", stderr);
        return 2;
    }
    /* These signals are sent to a node's whole process group. A worker that exited before its node did would cast suspicion
     * on an innocent event. */
    signal(SIGINT, SIG_IGN);
    signal(SIGTERM, SIG_IGN);
    signal(SIGHUP, SIG_IGN);
    setvbuf(stdout, NULL, _IOLBF, 0);
    w->algorithms = algorithms;
    w->algorithm_count = count;
    w->scoped = getenv(KESTREL_SCOPED_) != NULL;
    strcpy(w->answer, w->scoped ? "kestrel 1 scoped" : "kestrel 1");
    while (write(KESTREL_SOCKET_, w->answer, strlen(w->answer)) > 0 && !w->exchange && kestrel_obey_or_refuse_(w)) continue;
    if (w->exchange) kestrel_do_rounds_(w);
    return 0;
}

#endif
