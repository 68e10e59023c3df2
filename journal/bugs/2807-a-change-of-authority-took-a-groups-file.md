# 2807: a change of authority took a credential away from its group

**Found by** an independent test of the roles and the change of authority in 0.6.0.

**How it showed.** A file with mode 640 had mode 600 after `add`, and the database that read it by its group was shut out.

**Cause.** A private file's replacement kept only its owner.

**Fix.** It also keeps the group and the group's rights, unless everyone could read the old file. That holds for `credential issue` too.

**Test.** security/authority_change_takes_a_groups_credential_away.py.

**Cost.** None.
