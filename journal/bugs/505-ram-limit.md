# `volume ram-limit` counted the file's servers

A size became a share of the RAM of all servers in the cluster file, which may lack added servers and list drained ones. The limit came out as half, or as none.
It now counts the servers that the map has in service.

Test: `a_ram_limit_is_a_share_of_the_servers_in_service`.

Found by: the review of 317d1f6.
