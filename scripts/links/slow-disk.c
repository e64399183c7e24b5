// Preloaded into a node, it slows its syncs. Each takes SYNC_MS longer. With SYNCS_PER_SECOND they also share an
// allowance of a tenth of a second's worth, and one that finds it spent stalls them all for 100 ms.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static double setting(const char *name) { return getenv(name) ? atof(getenv(name)) : 0; }

static void take_allowance(double per_second) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static double allowed, last;
    struct timespec t;
    pthread_mutex_lock(&lock);
    clock_gettime(CLOCK_MONOTONIC, &t);
    double now = t.tv_sec + t.tv_nsec / 1e9;
    allowed += (now - last) * per_second;
    allowed = (allowed < per_second / 10 ? allowed : per_second / 10) - 1;
    last = now;
    if (allowed < 0) usleep(100000);
    pthread_mutex_unlock(&lock);
}

int fdatasync(int fd) {
    if (setting("SYNCS_PER_SECOND")) take_allowance(setting("SYNCS_PER_SECOND"));
    usleep(setting("SYNC_MS") * 1000);
    return syscall(SYS_fdatasync, fd);
}
