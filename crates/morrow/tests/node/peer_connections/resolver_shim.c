// Preloaded into a process, to replace the name server. A lookup of `slow.test` never returns.
// Every other name has the addresses 127.0.0.2, 127.0.0.3 and 127.0.0.1 if it is `several.test`,
// and only the last one otherwise.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **result) {
    static const char *addresses[] = {"127.0.0.2", "127.0.0.3", "127.0.0.1"};
    __typeof__(&getaddrinfo) resolve = dlsym(RTLD_NEXT, "getaddrinfo");
    while (strcmp(name, "slow.test") == 0) {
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
