// Adds a number of seconds to the wall clock. It is the target of the symbolic link CLOCK_LINK.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    char seconds[32] = {0};
    if (clock == CLOCK_REALTIME && readlink(getenv("CLOCK_LINK"), seconds, sizeof seconds - 1) > 0) {
        time->tv_sec += atoll(seconds);
    }
    return result;
}
