# Living through a fork

## The problem

The manual said "connect in the child", and a C program that did just that lost four of five acknowledged writes. The node
id came from `rand`'s thread-local generator, which a child inherits with its state. Five children drew one id, numbered
their first writes alike, and the primary took four for retries.

A child that touched an inherited handle fared no better. A hit was answered from its copy of the cache. A drop joined a
thread that was not there, and shut down the sockets that it shared with its parent.

## Ids

| option | against |
|---|---|
| Reseed the generator in a fork handler | misses a cloned machine, and a bare `clone` |
| Mix the pid in | pids recur, and are the same in two containers |
| Ban `rand::random` with Clippy | a root `clippy.toml` binds the tests and rigs too |
| **Ask the kernel each time, and drop the dependency** | a system call for each id, and none is drawn on a hot path |

TLS needed nothing. Its randomness is ring's, which asks the kernel each time, and resumption is off. AWS-LC only seals
records, under a counter. A child that sent on an inherited connection would repeat a nonce, and it no longer has one.

## Knowing that a handle is inherited

`getpid` is a system call, and a hit makes none. So the process has a number in one page, which a fork handler zeroes and
which the kernel also wipes (`MADV_WIPEONFORK`). A handle remembers the number, and a hit compares it: two loads.

An inherited handle is leaked, not dropped. Any lock in it may belong to a thread that is gone, and any structure be half
changed. A Rust `Page` still gives its bytes, since `Deref` cannot fail and they are what the parent read.

## The parent's sockets

`CLOEXEC` does nothing for a child that never execs, such as a pre-forked worker. While it lives, a dead parent's connections
stay open, and the servers must wait out its silence where a reset would have told them at once.

The child may never call the library, so the fork handler has to close them. A wrapper that unregisters a socket as it closes
would have touched every owner of one. Instead each dial notes its descriptor and inode, under a lock that a fork holds too,
and the handler replaces each descriptor that still has that inode. Nothing is ever unregistered, and a number that the
application has since been given is left alone.

## Locks

Our first plan was to check the handles and stop there. Reading `parking_lot` showed that to be too little: it keeps every
sleeping thread of the process in one table, linked through the threads' own storage. SQLite's lock thread always sleeps there.
A child inherits those links, and glibc gives the dead threads' stacks to its new threads. We did not wait to see it corrupt
the table. Everything that a database links now uses bare futexes (`rustix-futex-sync`), behind the same `lock_api` interface.

SQLite's two global lists are changed only while forks are held up. The list of clients used to stay locked during a connect.

Rust's own threads take a global lock for a moment as they start and end, in a Rust program. A fork in that moment would hang the child's
first thread, and a call to the coordinators ends threads just after it returns. So the library calls `pthread_create` itself, where it also
blocks their signals.

## What stays

- A bare `clone` or `_Fork` runs no handler. Its child is refused its handles, but keeps the sockets.
