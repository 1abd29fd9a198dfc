// probe does the one thing that its arguments name, and prints the outcome.
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>

int scale(void); // in a shared library

static void *print_scale(void *unused) {
    printf("%d ", scale());
    return unused;
}

static int attempt(const char *action, const char *object) {
    pthread_t thread;
    if (!strcmp(action, "thread")) return pthread_create(&thread, NULL, print_scale, NULL) || pthread_join(thread, NULL) ? -1 : 0;
    if (!strcmp(action, "read")) return open(object, O_RDONLY);
    if (!strcmp(action, "lock")) return fcntl(open(object, O_RDONLY), F_SETLK, &(struct flock){.l_type = F_RDLCK}) | flock(open(object, O_RDONLY), LOCK_SH);
    if (!strcmp(action, "write")) return open(object, O_WRONLY | O_CREAT, 0600);
    if (!strcmp(action, "chmod")) return chmod(object, 0600);
    if (!strcmp(action, "socket")) return socket(AF_INET, SOCK_DGRAM, 0);
    if (!strcmp(action, "signal")) return kill(atoi(object), 0);
    if (!strcmp(action, "variable")) return getenv(object) ? 0 : -1;
    abort();
}

int main(int count, char **words) {
    if (count != 3) return 2;
    fputs(attempt(words[1], words[2]) < 0 ? "refused" : "done", stdout);
    return 0;
}
