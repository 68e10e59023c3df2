"""Medians of the time from a write's ordering to each stage, in the last seconds of a trace."""
import bisect, collections, os, statistics, struct, sys
by = collections.defaultdict(list)  # (kind, shard, pid) or (kind, pid)
end = 0
for name in os.listdir(sys.argv[1]):
    data = open(f"{sys.argv[1]}/{name}", "rb").read()
    for t, k, a, b in struct.iter_unpack("<4Q", data[: len(data) // 32 * 32]):
        k = chr(k)
        if k in "bwfkK":
            by[k, name].append((t, a))
        else:
            by[k, a].append((t, b, name))
            end = max(end, t) if k == "A" else end
for it in by.values():
    it.sort()
def after(kind, shard, t, version, count=1):
    rows, seen = by[kind, shard], {}
    at = bisect.bisect_left(rows, (t,))
    for when, v, pid in rows[at : at + 200]:
        if v >= version:
            seen.setdefault(pid, when)
            if len(seen) == count:
                return when, pid
def local(kind, pid, t, full=False):
    rows = by[kind, pid]
    at = bisect.bisect_left(rows, (t,))
    return next(when for when, a in rows[at : at + 50] if a or not full)
out = collections.defaultdict(list)
for shard in [key[1] for key in by if key[0] == "A"]:
    for t, v, pid in by["A", shard]:
        if not end - 1.5e9 < t < end - 0.3e9:
            continue
        try:
            got = {k: after(k, shard, t, v) for k in "amFDNWdETC"}
            got |= {k: after(k, shard, t, v, 2) for k in "rs"}
            times = {k: it[0] for k, it in got.items() if it}
            times["pb"] = local("b", pid, t, True)
            times["b"] = local("b", got["a"][1], times["a"], True)
            times["w"] = local("w", got["a"][1], times["b"])
            times["f"] = local("f", got["a"][1], times["w"])
            times["k"] = local("k", got["r"][1], times["r"])
            times["K"] = local("K", got["r"][1], times["k"])
        except (StopIteration, TypeError, KeyError):
            continue
        for k, when in times.items():
            out[k].append((when - t) / 1e3)
print(" ".join(f"{k}{statistics.median(out[k]):.0f}" for k in "pb a b w f m F D N r k K s W d E T C".split() if out[k]))
