// By LD_PRELOAD: the process's wall clock is ahead by the seconds in the file $CLOCK_FILE, which may change.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
static volatile char *ahead;
__attribute__((constructor)) static void map_clock(void) {
    if (getenv("CLOCK_FILE")) ahead = mmap(0, 32, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    REAL(clock_gettime);
    int result = real(clock, time);
    if (ahead && clock == CLOCK_REALTIME) time->tv_sec += atol((const char *)ahead);
    return result;
}
