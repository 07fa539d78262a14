"""EXPERIMENT: runs cascade, and compares the modes of host::probe::mode_at over all runs so far."""
import collections, glob, os, statistics, struct, subprocess, sys, time
sys.path.insert(0, "../shared/studies/path/tools")
import measure
name = f"r{int(time.time())}"
options = dict(count="0", TW_MODES="1", **dict(x.split("=") for x in sys.argv[2:]))
kept = measure.run(name, sys.argv[1], "drills/cascade.toml", options)
pct = lambda v, p: sorted(v)[int(len(v) * p)] / 1e3 if v else 0
print(subprocess.run(["python3", "scripts/drill-figures"], stdin=open(f"probe-runs/{name}.out"), capture_output=True, text=True).stdout)
try:
    a, b = (kept["samples"][i]["metrics"]["tidewater-2"] for i in (2, 10))
    print(*(f"{k[2:]} {(b[k] - a.get(k, 0)) / 1e3:.0f}k/{b['n' + k[1:]] - a.get('n' + k[1:], 0):.0f}" for k in b if k.startswith("p_")))
except Exception as error:
    print(repr(error))
seconds = collections.defaultdict(list)
for path in glob.glob("probe-runs/*.locks"):
    raw = open(path, "rb").read()
    rows = list(struct.iter_unpack("8Q", raw[: len(raw) // 64 * 64]))
    offset = min(r[7] - r[6] for r in rows)
    for r in rows:
        if 11e6 < r[0] < 50e6 and (r[0] + offset) % 1000000 < 970000:
            seconds[(r[0] + offset) // 1000000].append((*r, (r[0] + offset) % 1000000))
print("mode n p50 p99 | median p99 of a 1st, 2nd second | 2nd: pooled p99, p99 by fifth | stage p99s")
for mode, label in enumerate("built turns later old".split()):
    own = {s: v for s, v in seconds.items() if s // 2 % 4 == mode and len(v) > 100}
    waits = lambda rows: [r[6] - r[0] for r in rows]
    halves = [[v for s, v in own.items() if s % 2 == h] or [[]] for h in (0, 1)]
    rows, late = sum(own.values(), []), sum(halves[1], [])
    print(label, len(own), f"{pct(waits(rows), .5):.1f} {pct(waits(rows), .99):.0f}|", *(f"{statistics.median(pct(waits(v), .99) for v in h):.0f}" for h in halves),
          f"|{pct(waits(late), .99):.0f},", *(f"{pct(waits(r for r in rows if r[8] // 200000 == i), .99):.0f}" for i in range(5)), "|",
          *(f"{pct([r[i + 1] - r[i] for r in rows], .99):.0f}" for i in range(5)))
