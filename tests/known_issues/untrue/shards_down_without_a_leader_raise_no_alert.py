"""OnecopyShardsNotServing must be able to fire while the coordinators have no leader.

Kill two of three coordinators, and then one of three servers. Scrape the processes that are left.

Must hold: if `status` has shards that do not serve, some process exports `onecopy_shards`, without which
the rule `sum(serving) < max(onecopy_shards)` in monitoring/alerts.yml has no value. (If the rule is changed
instead, change this check with it.)
"""

import re
import urllib.request
from small import *

coordinators, servers = make(3)
kill(*coordinators[:2])
time.sleep(2)
kill(servers[0])
time.sleep(5)
token = {"Authorization": "Bearer " + open("credentials/metrics.token").read().strip()}
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def scrape(port):
    return opener.open(urllib.request.Request(f"http://127.0.0.1:{port}/metrics", headers=token)).read().decode()


totals = re.findall(r"(?m)^onecopy_shards[{ ]", "".join(map(scrape, (9302, 9401, 9402))))
down = len(status()["shards"]["not_serving"])
print(f"{down} of 24 shards do not serve, and {len(totals)} processes export onecopy_shards")
sys.exit(1 if down and not totals else 0)
