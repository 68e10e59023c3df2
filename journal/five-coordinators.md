# Five coordinators

Since every primary needs a majority's lease, the loss of two coordinators of three stops the cluster. One host being serviced while another fails is enough.
So `init` gives five where there are five hosts (8269af1).

**Always five lost.** With hosts in racks as 3, 1 and 1, five coordinators put their majority in one rack, whose loss stops everything. Three, one in each, survive the loss of any rack.
Domains are what the operator says fails together, so `init` keeps three in just that case. With two domains no choice survives both, and the manual says to name a host outside them.

**Cost.** Two more small processes, and a majority of three instead of two for each lease and witness. That was not measured.
