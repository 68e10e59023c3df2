# An export of one moment, and an import that is whole or closed

On 0.2.0, by hand, with two servers and a 64 MiB image:

| steps | result |
|---|---|
| SIGKILL an import after 16 MiB | `volume list` showed an ordinary volume, and it exported with exit 0 |
| write two blocks while an export waits in its pipe | exit 0 |
| stall an import, delete its volume, import the name again, close the pipe | the first command printed "imported" for the second's volume; when its size had to be trimmed, it shrank that one |
| SIGKILL the exporter of `export \| import` | the import made a volume of 64 KiB, with exit 0 |

## One moment

| option | verdict |
|---|---|
| Snapshots | Not built. They need two versions of a block on disk. |
| Attach the volume exclusively for the export | No. It fails the database's writes for the sake of a backup, needs a credential that may write, and a killed export would leave the volume attached. |
| Compare each shard's position before and after | No. Any other volume's writes would fail the export. |
| Compare the version of each block read with a listing | Misses a block that was empty in the listing and written later. |
| List every version before and after | Chosen. No version recurs, so two equal listings show that each block was unchanged in between, and all those spans share the time between the listings. |

The tool keeps one 64-bit digest a shard, not the versions. Three things were easy to get wrong:

- **Discards.** The listing left discarded blocks out, so a block that was written and discarded again looked untouched. With two such
  blocks the image can be of no moment. The digest now covers them. An index that forgets trimmed blocks must put the newest
  version that it forgot into this digest.
- **A deposed primary.** A tool is not on the roster, so under the fast fence the old primary answers it for up to a lease while the
  new one commits. Each listing now ends with a read of the map, and a shard whose term has changed is listed again. A shrink and a
  long NBD trim had the same hole. This one was found by reading, and has no test on real processes.
- **The size** is read between the two listings, which cover all addresses, so it is that of the image's moment.

A read of a version newer than any listed in its shard fails the export at once, instead of hours later.

## Nothing that looks whole

A new file is made with `O_TMPFILE` and linked when it is verified and synced, so SIGKILL leaves nothing. Before, it left a hidden
file as large as the data.

A stream cannot be taken back, and a raw image has no end mark.

| option | verdict |
|---|---|
| A framed format | No. An image would stop being something that `qemu-img` or `dd` can use. |
| A trailer that says "failed" | No help after SIGKILL. |
| Require `--size` of every piped import | The only cure for any producer, but it breaks every script that follows 0.2.0's manual. It came [later](bugs/135-cut-streams.md). |
| Refuse a pipe that ends inside a block | Breaks the documented rounding, and a killed writer mostly stops at a page boundary anyway. |
| Hold one byte back | Chosen. The first write is 4,095 bytes and the rest are whole pages, so a pipe holds 4,095 modulo 4,096 whenever the writer dies, also after a compressor. The import refuses that one length unless `--size` states it. |

At first that held only for pipes. Under `ulimit -f`, a redirected file stopped at 2,457,600 bytes and imported with exit 0, and a
killed exporter left 515,711 bytes in a Unix socket.

- **A file** is cut on its own page boundaries, by a signal, a quota or a full disk, so no size of write helps. Its length is now set before
  each write. With `>>` that needs `O_APPEND` off for the while.
- **A socket** gets one page a call, marked `MSG_EOR` so that TCP does not split it to fill up a buffer.

## Import

The map marks the volume `importing`, and one last order gives it its size and lifts the mark. Importing under a hidden name and
renaming would have needed no new field, but would not have reserved the name, nor explained itself in `volume list`.

Only the library checks the mark. A handle comes from a look-up, the mark is never set again, and so no server has to.

## Names

Every order but a creation names the id. It carries the name too, so that a coordinator can check a credential without the map.
The first draft left the nodes of `bench` and `chaos` opening the name for themselves, and `volume detach` as well.
