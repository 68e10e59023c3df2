# 2604: the gateway's workers used up its open files

**Found by** the tests of the connectors after 0.6.0, case connectors/nbd_workers_use_up_the_open_files.py, which is now its test. Of 60 clients, 11 to 13 lost their connection.

**Cause.** Each connection's workers take about 17 files, the gateway kept its soft limit, and a failure to start them ended the connection.

**Fix.** It raises the limit, as servers do. Workers start only while they leave enough files for 64 connections, and a connection without them does its long requests itself. Falling back only after a failure was not enough by the code, as the connections themselves would then lack files.

**Cost.** Under a hard limit of 1,024, only ten connections get workers.
