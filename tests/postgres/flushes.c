/* Preloaded, it keeps what each file held at its last flush, in $FLUSHED/INODE-BIRTH. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int fd) {
    struct statx about;
    char source[64], name[64];
    if (statx(fd, "", AT_EMPTY_PATH, STATX_TYPE | STATX_INO | STATX_BTIME, &about) != 0) abort();
    if (!S_ISREG(about.stx_mode)) return 0;
    snprintf(source, sizeof source, "/proc/self/fd/%d", fd);
    snprintf(name, sizeof name, "%llu-%u", about.stx_ino, about.stx_btime.tv_nsec);
    int dir = open(getenv("FLUSHED"), O_RDONLY | O_CLOEXEC);
    while (dir >= 0 && flock(dir, LOCK_EX) != 0) {}
    int from = open(source, O_RDONLY), to = openat(dir, "draft", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    ssize_t copied;
    while ((copied = sendfile(to, from, NULL, 1 << 30)) > 0) {}
    if (copied < 0 || renameat(dir, "draft", dir, name) != 0) abort();
    close(from);
    close(to);
    return close(dir);
}

int fdatasync(int fd) { return fsync(fd); }
