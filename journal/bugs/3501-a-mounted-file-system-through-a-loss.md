# 3501: a mounted file system went on through an accepted loss

**Found by** following 3004 to the other ways in which a volume goes back, case connectors/mounted_file_system_outlives_an_accepted_loss.py. All ten files that were synced after the loss were unreadable.

**Cause.** Requests wait through an outage, and the gateway never asked whether that had ended in a loss.

**Fix.** Its node has `ends_at_loss`, so the waiting writes never land, and the gateway exits. A kernel's device is cut off. The note has the count of losses, and the map makes the clients of attached volumes outdated: see [handles and histories](../handles-and-histories.md).

**Tests.** That case, and tests/setbacks. No test takes a kernel's device through a loss.

**Cost.** Any accepted loss ends every gateway, also of a volume that lost nothing.
