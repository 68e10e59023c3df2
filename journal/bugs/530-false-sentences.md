# 530: false sentences in the manual

Found by comparing the manual with the code. Only the text changed, so there is no test and no cost.

| it said | it says now |
|---|---|
| A store reaches 32 TiB | ext4 ends a file at 16 TiB |
| `FilesGone` fires at once | Only while the server stays for a last copy. Otherwise it has exited before the next scrape |
| A server with room for under 32 nodes does not start | Only one with several lanes |
| Read-ahead and compression "saved no time" | The waits grew, as the table beside it showed |
| Nothing | A cluster has 4,096 volumes at most, and a server's state may be `files-gone` or `other-history` |
