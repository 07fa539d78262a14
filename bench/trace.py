#!/usr/bin/env python3
"""An experiment: runs the next variant of a drill with the trace on, and prints where locks waited.

bench/trace.py PROGRAM SCENARIO:SECONDS:SWITCHES...
"""
import bisect, collections, ctypes, glob, os, re, shutil, struct, subprocess, sys, time

program, *variants = sys.argv[1:]
tmp = os.environ.get("TMPDIR", "/tmp")
with open(f"{tmp}/turn", "a") as f:
    turn = f.tell(); f.write("x")
name, seconds, switches = variants[turn % len(variants)].split(":")
out = os.environ.get("TRACE_DIR", "/dev/shm/trace")
shutil.rmtree(out, ignore_errors=True); os.makedirs(out)
text = open(f"drills/{name}.toml").read()
open(f"{tmp}/s.toml", "w").write(re.sub(r'(?m)^duration = .*', f'duration = "{seconds}s"', text))
drill = subprocess.Popen([program, "drill", f"{tmp}/s.toml", "--json", "--plot", f"{tmp}/p.svg", *os.environ.get("ARGS", "").split()],
    stdout=open(f"{tmp}/r.json", "w"), stderr=open(f"{tmp}/r.err", "w"), env={**os.environ, "TW_TRACE": out, "TW_X": switches})
libc, samples, done = ctypes.CDLL(None), [], set()
while drill.poll() is None:
    time.sleep(3)
    try:
        kids = [k for f in glob.glob(f"/proc/{drill.pid}/task/*/children") for k in open(f).read().split()]
        sample = {}
        for pid in [str(drill.pid), *kids]:
            for tid in os.listdir(f"/proc/{pid}/task"):
                if ("skip", tid) in done: continue
                comm = "main" if tid == pid else open(f"/proc/{pid}/task/{tid}/comm").read().strip()
                if not re.fullmatch("main|log|connections|lead|execute|send.*", comm):
                    done.add(("skip", tid)); continue
                sample[pid, tid, comm] = list(map(int, open(f"/proc/{pid}/task/{tid}/schedstat").read().split()))
                if "slice" in switches and pid in kids and comm != "execute" and tid not in done:
                    done.add(tid)
                    assert libc.syscall(314, int(tid), struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, 400_000, 0, 0), 0) == 0
        samples.append((time.time() * 1e6, sample))
    except OSError:
        pass
figures = subprocess.run(["scripts/drill-figures"], stdin=open(f"{tmp}/r.json"), capture_output=True, text=True)
print(switches, *[it.replace("lock_to_credit", "L").replace("_ms", "") for it in figures.stdout.split() if re.match("lock|order_p|served|cores|drill_c|viol|outage|seizure_m", it)], figures.stderr[-300:])

D = collections.defaultdict
who, cut, x, ck, firsts, lanes, locks, boots = {}, {}, D(dict), {}, D(dict), D(list), [], D(dict)
for path in glob.glob(f"{out}/*"):
    pid, ledger = os.path.basename(path), None
    for line in open(path):
        if not line.endswith("\n"): break
        tag, *v = line.split(); at, *v = map(int, v)
        if ledger in (0, None): boots[pid].setdefault(tag, at)
        if tag == "who": ledger = who[pid] = v[0]
        elif tag == "start": start = v[0]
        elif tag == "cut": cut[ledger, v[0]] = (at, pid)
        elif tag == "x": x[ledger, v[0]][pid] = (at - v[2] - v[1], at - v[2], at, v[3])
        elif tag == "ck": ck[pid, v[0]] = at
        elif tag in ("fed", "cl"): firsts[tag][tuple(v)] = min(at, firsts[tag].get(tuple(v), at))
        elif tag in ("cert", "pr", "pa"): lanes[tag, v[0]].append([v[1], at])
        elif tag == "lock": locks.append(v)
shutil.rmtree(out)
for lane in lanes.values():
    lane.sort()
    for i in range(len(lane) - 2, -1, -1): lane[i][1] = min(lane[i][1], lane[i + 1][1])
reach = lambda tag, ledger, stamp: lanes[tag, ledger][bisect.bisect_left(lanes[tag, ledger], [stamp, 0])][1]
q = lambda values, p: sorted(values)[int(len(values) * p)] / 1e3
rows, extra = [], []
for due, signed, home, venue, seen, ledger, serial in locks:
    home += start; venue += start
    try:
        (hc, hl), (vc, vl) = cut[ledger, home], cut[0, venue]
        m = [start + due, start + signed, hc, x[ledger, home][hl][0], *(reach(t, ledger, home) for t in ("cert", "pr", "pa")), vc,
             *x[0, venue][vl][:3], firsts["fed"][venue, serial], firsts["cl"][venue, serial], start + seen]
    except (KeyError, IndexError):
        continue
    rows.append((m[-1] - m[0], m))
    ends = sorted(it[2] - vc for pid, it in x[0, venue].items() if pid != vl)
    extra.append((m[10] - vc, *(ends + ends[-1:] * 4)[:4], min(ends[0], m[10] - vc), m[11] - vc))
rows.sort()
names = "sign hcut hcommit cert relay check vcut vcommit xwait exec fed read seen".split()
slow = rows[int(len(rows) * .98):int(len(rows) * .998) + 1]
print(len(rows), "of", len(locks), "p90", q([r[0] for r in rows], .9), "stage mean/slow/p99")
for i, n in enumerate(names):
    d = lambda rows: [m[i + 1] - m[i] for _, m in rows]
    print(f"{n} {sum(d(rows))/len(rows)/1e3:.1f}/{sum(d(slow))/len(slow)/1e3:.1f}/{q(d(rows), .99):.0f}", end="; ")
print("\ncut>done p99 L,f1-4,best,fed", *(round(q(c, .99)) for c in zip(*extra)))
worst = rows[int(len(rows) * .99):]
share = lambda key: collections.Counter(key(m) for _, m in worst)
print("by sec", *(f"{s}:{100*n//len(worst)}" for s, n in sorted(share(lambda m: (m[0] - start) // 10**6).most_common(10))))
tenths = share(lambda m: m[7] // 10**5 % 10)
print("by tenth", *(100 * tenths[i] // len(worst) for i in range(10)))
big = share(lambda m: max(range(13), key=lambda i: m[i + 1] - m[i]))
print("largest", *(f"{names[i]}:{100*n//len(worst)}" for i, n in big.most_common(7)))
own = [x[k][pid] for k, (at, pid) in cut.items() if k[0] == 0 and at > start + 10e6 and pid in x[k]]
print("blocks", len(own), "took p50/90/99/99.9", *(round(q([b[2] - b[1] for b in own], p), 1) for p in (.5, .9, .99, .999)),
    "fcheck p90/99", *(round(q([ck[pid, k[1]] - b[0] for k, bs in x.items() if k[0] == 0 and k[1] > start + 10e6 for pid, b in bs.items()], p)) for p in (.9, .99)))
inside = [s for s in samples if start + 12e6 < s[0] < start + min(42, int(seconds)) * 1e6]
leaders = {pid for at, pid in cut.values() if start + 12e6 < at < start + 14e6}
if len(inside) > 1:
    (t0, a), (t1, b), use = inside[0], inside[-1], D(list)
    for k in a.keys() & b.keys():
        role = "d" if k[0] == str(drill.pid) else "r" if k[0] not in who else "vh"[who[k[0]] > 0] + "fL"[k[0] in leaders]
        use[role + "." + k[2][:4]].append([(b[k][i] - a[k][i]) / (t1 - t0) / 10 for i in (0, 1)])
    print("run+wait", *(f"{k} {sum(i[0] for i in v)/len(v):.0f}+{sum(i[1] for i in v)/len(v):.0f}" for k, v in sorted(use.items()) if sum(map(sum, v)) / len(v) > 8))
for pid, b in boots.items():
    if who.get(pid) == 0 and b["who"] > start:
        old = sorted(bs[pid] for k, bs in x.items() if k[0] == 0 and k[1] < b["who"] and pid in bs)
        rel = lambda at: (at - start - 42_000_000) // 1000
        print("boot", *(f"{t}:{rel(b[t])}" for t in ("who", "open", "loaded", "ready", "x", "cut") if t in b),
            old and f"commit:{rel(old[0][0])} end:{rel(old[-1][2])} n:{len(old)} busy:{sum(o[2]-o[1] for o in old)//1000} thr:{sum(o[3] for o in old)/len(old):.1f}")
