// Preloaded into a validator. Once the file TRIGGER_PATH exists, the next fdatasync of a file whose
// path contains FILE_PATTERN fails with ERROR_NUMBER. Every later call succeeds.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FILE_PATTERN")) &&
        unlink(getenv("TRIGGER_PATH")) == 0) {
        errno = atoi(getenv("ERROR_NUMBER"));
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}
