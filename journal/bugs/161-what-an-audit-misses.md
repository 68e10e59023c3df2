# What an audit missed

**A deposed primary's old copy** got the 4 s of a message on its way, though only its lease can excuse it. It now gets that lease and 0.3 s, for a slow clock.
Test: `a_deposed_primarys_old_version_is_damage_only_once_it_has_outlived_a_lease`. Less would fail sound clusters.

**The remedy for `diverged`** was to restart the mirror, which makes it equal to the primary, right or wrong. It now has the operator save the mirror's directory first.

**Equal versions with other bytes** escaped, as the digests cover only versions. The audit now also lists the checksums in both disks' indexes, a page at a time, and compares
those of equal versions. No write on its way can explain a difference, so one sighting proves it. Test: `two_disks_with_other_bytes_for_one_version_are_caught`.
Cost: a new question on the wire, and an audit's time now grows with the stored blocks, by a round trip to each of two servers for 1,024 of them.

Tried against it: by reading, load cannot make the shorter grace a false alarm. A server shows a copy as readable only under its lease, by its own clock, and the grace counts from the end
of the first scan to the start of a later one. The remedy for `diverged` stays: nothing on either disk says which is right.

Found by: the review of 317d1f6.
