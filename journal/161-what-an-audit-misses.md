# What an audit missed

**A deposed primary's old copy** got the 4 s of a message on its way, though only its lease can excuse it. It now gets that lease and 0.3 s, for a slow clock.
Test: `a_deposed_primarys_old_version_is_damage_only_once_it_has_outlived_a_lease`. Less would fail sound clusters.

**The remedy for `diverged`** was to restart the mirror, which makes it equal to the primary, right or wrong. It now has the operator save the mirror's directory first.

**Equal versions with other bytes** are still left to the scrub, which puts such a block in dispute, and then the audit fails. The digests that an audit compares cover
only versions. Covering bytes needs a new listing from the store, of every block's checksum, and that has not been tried.
