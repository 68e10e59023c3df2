# 738: the date is read at each use

**Problem.** A process read the date once and counted on, so that setting the wall clock could turn nobody away. But a host often boots with a wrong clock, and starts its
services before that is set. Such a process accepted expired credentials, or refused good ones, until it was restarted. This was found by reading.

**Decision** (9ec091e5). Read the wall clock at each check, as the TLS library does by itself. Our own time provider is gone.

| option | why it lost |
|---|---|
| Follow the clock only forwards | A clock that was ahead at boot refuses good credentials for good. |
| Accept what either date allows | A clock that was behind at boot accepts expired ones for good. |

**Cost.** While a host's clock is past a credential's end, it refuses that credential. Those of servers and coordinators have no end.
