# A third column split a rack

In a hosts file, `s1 rack1 ssd` and `s2 rack1 hdd` became two domains, so both copies of a block could be in one rack. Everything after the host was
taken for its domain.

A line is now split into columns, with quotes for a domain of several words, and a third is refused with the line's number. Ignoring it would be
a guess, as in `s1 ssd rack1`. `rack 1` stays one domain, as people type that. Two more ways to the same harm are refused: a heading, which became a
host, and `rack1` beside `rack-01`, also in `add-server`.

Test: `a_list_never_splits_a_rack`.

Cost: a file with unquoted domains such as `us east` must be edited.

Tried against it: a title such as `Storage servers` became a host, swapped columns made hosts of the racks, and a list pasted as one argument still split a rack. The same test now
has these, and `a_new_server_may_not_split_a_rack_by_its_spelling` covers `add-server`. Swapped columns show by a host in two domains, which any rack of two servers gives, by a host
named like a rack, or by an address as the domain. Other titles, and swapped names with one server in each domain, cannot be told from hosts. They put no two copies together, and `init` prints what it read.

Found by: the review of 317d1f6.
