# A third column split a rack

In a hosts file, `s1 rack1 ssd` and `s2 rack1 hdd` became two domains, so both copies of a block could be in one rack. Everything after the host was
taken for its domain.

A line is now split into columns, with quotes for a domain of several words, and a third is refused with the line's number. Ignoring it would be
a guess, as in `s1 ssd rack1`. `rack 1` stays one domain, as people type that. Two more ways to the same harm are refused: a heading, which became a
host, and `rack1` beside `rack-01`, also in `add-server`.

Test: `a_list_never_splits_a_rack`.

Cost: a file with unquoted domains such as `us east` must be edited. Columns in the wrong order still cannot be told from names, so `init` prints what it read.
