"""Starts three voters whose wall clocks can be set."""

import os
import struct
import subprocess

CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *);
static volatile long *error;
__attribute__((constructor)) static void start(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    error = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("WRONG_CLOCK"), O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t id, struct timespec *time) {
    if (!real) start();
    int result = real(id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += *error;
    return result;
}
"""


def found_with_clocks(w):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", w.dir / "clock.so", "-ldl"], input=CLOCK, text=True, check=True
    )
    (w.dir / "clock").write_bytes(bytes(8))
    os.environ.update(LD_PRELOAD=str(w.dir / "clock.so"), WRONG_CLOCK=str(w.dir / "clock"))
    w.start(1, 2, 3)
    del os.environ["LD_PRELOAD"]
    w.must("found"), w.ready(), w.must("publish", w.built / "game.wasm")


def set_clocks(w, seconds):
    with open(w.dir / "clock", "r+b") as file:
        file.write(struct.pack("l", seconds))
