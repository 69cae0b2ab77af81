// Preloaded into a process, to observe and disturb its writes. Unset variables have no effect.
//
// CALL_LOG: a file that gets the line "NAME INODE BYTES" for each sync, truncation and positioned write.
// TRIGGER_PATH, FILE_PATTERN, ERROR_NUMBER: once the trigger file exists, the next sync of a path
// that contains the pattern fails with that error, and later ones succeed.
// BLOCKED_CALL: "sync" or "read". Instead of failing, each such call creates the file BLOCKED_PATH
// and blocks while the trigger file exists.
// SYNC_DELAY_LINK: while this symbolic link exists, its target is each sync's delay in milliseconds.
// READ_ERROR_PATH: while this file exists, half of the reads of a matching path fail with EIO.
// READ_OUTAGE_PATH: the same for every read.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void log_call(const char *name, int descriptor, size_t byte_count) {
    struct stat status;
    if (getenv("CALL_LOG") && fstat(descriptor, &status) == 0) {
        int log = open(getenv("CALL_LOG"), O_WRONLY | O_CREAT | O_APPEND, 0600);
        dprintf(log, "%s %lu %zu\n", name, (unsigned long)status.st_ino, byte_count);
        close(log);
    }
}

static int is_triggered(const char *variable, int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return getenv(variable) && access(getenv(variable), F_OK) == 0 &&
           readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FILE_PATTERN"));
}

static void block_call(const char *name, int descriptor) {
    const char *blocked_call = getenv("BLOCKED_CALL");
    while (blocked_call && strcmp(blocked_call, name) == 0 && is_triggered("TRIGGER_PATH", descriptor)) {
        close(creat(getenv("BLOCKED_PATH"), 0600));
        usleep(20000);
    }
}

static void delay_sync(void) {
    const char *link = getenv("SYNC_DELAY_LINK");
    char delay_ms[16] = {0};
    if (link && readlink(link, delay_ms, sizeof delay_ms - 1) > 0) {
        usleep(1000 * atoi(delay_ms));
    }
}

static int sync_file(long call_number, int descriptor) {
    delay_sync();
    block_call("sync", descriptor);
    if (getenv("ERROR_NUMBER") && is_triggered("TRIGGER_PATH", descriptor) &&
        unlink(getenv("TRIGGER_PATH")) == 0) {
        errno = atoi(getenv("ERROR_NUMBER"));
        return -1;
    }
    log_call("sync", descriptor, 0);
    return syscall(call_number, descriptor);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

ssize_t pwrite64(int descriptor, const void *bytes, size_t byte_count, off64_t offset) {
    log_call("write", descriptor, byte_count);
    return syscall(SYS_pwrite64, descriptor, bytes, byte_count, offset);
}

int ftruncate64(int descriptor, off64_t length) {
    log_call("truncate", descriptor, length);
    return syscall(SYS_ftruncate, descriptor, length);
}

ssize_t pread64(int descriptor, void *bytes, size_t byte_count, off64_t offset) {
    block_call("read", descriptor);
    if (is_triggered("READ_OUTAGE_PATH", descriptor) ||
        (is_triggered("READ_ERROR_PATH", descriptor) && random() % 2)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, bytes, byte_count, offset);
}
