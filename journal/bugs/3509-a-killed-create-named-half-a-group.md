# 3509: a killed `snapshot create` left part of a group ready

**Found by** an independent test of 0.6.0.

**How it showed.** Two of eight were `ready`, and the same command was then refused.

**Cause.** Each was named by an order of its own.

**Fix.** `NameSnapshots` names all or none. It is sent from version 8 on ([4062](4062-no-snapshot-with-older-coordinators.md)).

**Test.** `tests/cases/snapshots/killed_create_names_half_of_a_group.py`.
