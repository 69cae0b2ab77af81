// Preloaded into a process, to replace the name server. A lookup of `slow.test` never returns.
// Every other name has the addresses 127.0.0.2, 127.0.0.3 and 127.0.0.1 if it is `several.test`,
// and only the last one otherwise. No lookup returns while the file `LOOKUP_STALL_FILE` exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **result) {
    static const char *addresses[] = {"127.0.0.2", "127.0.0.3", "127.0.0.1"};
    __typeof__(&getaddrinfo) resolve = dlsym(RTLD_NEXT, "getaddrinfo");
    const char *stall_path = getenv("LOOKUP_STALL_FILE");
    while (strcmp(name, "slow.test") == 0 || (stall_path && access(stall_path, F_OK) == 0)) {
        pause();
    }
    for (int index = strcmp(name, "several.test") == 0 ? 0 : 2; index < 3; index++) {
        int error = resolve(addresses[index], service, hints, result);
        if (error) {
            return error;
        }
        result = &(*result)->ai_next;
    }
    return 0;
}
