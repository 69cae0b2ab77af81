// Kills the process before its KILL_STEP-th write, sync, rename, unlink or send.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/types.h>

static atomic_int step_count;

#define COUNT_CALLS(result, name, parameters, arguments)                  \
    result name parameters {                                              \
        if (++step_count == atoi(getenv("KILL_STEP"))) {                  \
            raise(SIGKILL);                                               \
        }                                                                 \
        return ((result(*) parameters)dlsym(RTLD_NEXT, #name))arguments;  \
    }

COUNT_CALLS(int, fsync, (int descriptor), (descriptor))
COUNT_CALLS(int, fdatasync, (int descriptor), (descriptor))
COUNT_CALLS(int, unlink, (const char *path), (path))
COUNT_CALLS(int, rename, (const char *source, const char *target), (source, target))
COUNT_CALLS(ssize_t, writev, (int descriptor, const void *buffers, int count),
            (descriptor, buffers, count))
COUNT_CALLS(ssize_t, pwrite64, (int descriptor, const void *bytes, size_t count, off64_t offset),
            (descriptor, bytes, count, offset))
