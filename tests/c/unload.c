/* Loads the library as a plug-in, frees all, and unloads it. Usage: unload CLUSTER_FILE VOLUME */
#define _GNU_SOURCE
#include <assert.h>
#include <dlfcn.h>
#include <onecopy.h>
#include <pthread.h>

#define CALL(name) ((__typeof__(name) *)dlsym(library, #name))

static void *library;

/* On a thread of its own, since a thread that has used the library keeps it loaded. */
static void *work(void *cluster_file) {
    OnecopyClient *client;
    assert(CALL(onecopy_connect)(cluster_file, NULL, &client) == ONECOPY_STATUS_OK);
    CALL(onecopy_client_free)(client);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t worker;
    assert(argc == 3 && !dlopen("libonecopy.so", RTLD_NOW | RTLD_NOLOAD));
    library = dlopen("libonecopy.so", RTLD_NOW);
    pthread_create(&worker, NULL, work, argv[1]);
    pthread_join(worker, NULL);
    /* The threads that the library leaves behind end within a second or so. */
    for (int look = 0; look < 20; look++) {
        assert(dlclose(library) == 0);
        assert((library = dlopen("libonecopy.so", RTLD_NOW | RTLD_NOLOAD)));
        nanosleep(&(struct timespec){.tv_nsec = 100000000}, NULL);
    }
}
