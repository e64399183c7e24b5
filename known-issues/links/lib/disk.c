// Disk faults for one process, by LD_PRELOAD. They apply to log and checkpoint files while a file of that name exists in $DISK_FAULTS:
// hang-sync, hang-read, slow-read ($SLOW_READ_MS), slow-sync ($SLOW_SYNC_MS, or 20 ms), fail-sync, fail-write, fail-read (all EIO).
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int is_set(const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("DISK_FAULTS"), name);
    return access(path, F_OK) == 0;
}
static int applies(const char *name, int fd) {
    char link[64], path[4096] = {0};
    if (!is_set(name)) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && (strstr(path, "/log-0") || strstr(path, "/checkpoint"));
}
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
int fdatasync(int fd) {
    REAL(fdatasync);
    while (applies("hang-sync", fd)) usleep(5000);
    if (applies("slow-sync", fd)) usleep(1000 * atoi(getenv("SLOW_SYNC_MS") ?: "20"));
    if (applies("fail-sync", fd)) return errno = EIO, -1;
    return real(fd);
}
ssize_t pread64(int fd, void *to, size_t bytes, off64_t at) {
    REAL(pread64);
    while (applies("hang-read", fd)) usleep(5000);
    if (applies("slow-read", fd)) usleep(1000 * atoi(getenv("SLOW_READ_MS") ?: "20"));
    if (applies("fail-read", fd)) return errno = EIO, -1;
    return real(fd, to, bytes, at);
}
ssize_t pwrite64(int fd, const void *from, size_t bytes, off64_t at) {
    REAL(pwrite64);
    if (applies("fail-write", fd)) return errno = EIO, -1;
    return real(fd, from, bytes, at);
}
