#!/usr/bin/env python3
"""Temporary. experiment.py VIEWS ON ALT [SCENARIO]: one run, with switches drawn at random each second."""
import collections as C, ctypes, glob, json, math, os, pickle, re, shutil, statistics as S, struct, subprocess, sys, time
sys.path.insert(0, os.path.dirname(__file__))
import stages
views, ON, ALT = sys.argv[1], int(sys.argv[2], 0), int(sys.argv[3], 0)
T, D = f"/dev/shm/tw-trace{os.getpid()}", os.path.abspath(os.environ.get("TW_DATA", "target/exp-data"))
os.makedirs(T)
scenario = sys.argv[4] if len(sys.argv) > 4 else "target/cut.toml"
if len(sys.argv) <= 4:
    open(scenario, "w").write(open("drills/cascade.toml").read().replace('"60s"', '"51s"'))
def bits(s):
    M = 2**64 - 1
    x = s * 0x9e3779b97f4a7c15 & M
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 & M
    x = (x ^ x >> 27) * 0x94d049bb133111eb & M
    return ON | ALT & (x ^ x >> 31)
now = lambda: time.clock_gettime(time.CLOCK_BOOTTIME)
libc = ctypes.CDLL(None)
def sched(tid, policy, nice, ns):
    return libc.syscall(314, tid, struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, ns, 0, 0), 0)
SHIFT = int((time.time() - now() + 0.1) % 1 * 1e6)
env = dict(os.environ, TW_SHIFT=str(SHIFT), TW_ON=str(ON), TW_ALT=str(ALT), TW_TRACE=T)
drill = subprocess.Popen([os.environ.get("TW_BIN", "target/release/tidewater"), "drill", scenario, "--json", "--data", D, "--plot", T + "/p.svg"], stdout=open(T + "/result", "w"), stderr=open(T + "/log", "w"), env=env)
while drill.poll() is None and not re.search(r"^ *2s ", open(T + "/log").read(), re.M): time.sleep(0.1)
procs = stages.processes(D)
busy, marks, failed = {}, [], 0
def usage(): return {n: stages.threads(p) for n, p in procs.items()}
ours = [p for n, p in procs.items() if n.split()[0] not in ("drill", "observer")]
tids = []
began = now()
while drill.poll() is None:
    if int(now() - began) % 8 == 0:
        tids = []
        for p in ours:
            for t in p.glob("task/*"):
                try: tids.append((int(t.name), t.name == p.name, (t / "comm").read_text().strip()))
                except OSError: pass
    time.sleep(1.0001 - (now() + SHIFT / 1e6) % 1)
    s = int(now() + SHIFT / 1e6); b = bits(s)
    cpu = list(map(int, open("/proc/stat").readline().split()[1:])); busy[s] = sum(cpu[:3]) + cpu[5] + cpu[6]
    for tid, main, name in tids if (ON | ALT) >> 16 else []:
        if name == "cuts": sched(tid, 5 if b >> 17 & 1 else 0, 0, 0)
    if "c" in views and len(marks) < 2 and now() - began > (8, 46)[len(marks)]: marks.append((now(), usage()))
rows = C.defaultdict(lambda: C.defaultdict(list))
names = {p.name: n for n, p in procs.items()}
for f in glob.glob(T + "/[0-9]*"):
    for line in open(f).read().split("\n")[:-1]:
        k, *v = line.split(); rows[k][names.get(os.path.basename(f), "?")].append(list(map(int, v)))
def q(v, p): v = sorted(v); return v[min(len(v) - 1, int(len(v) * p))] if v else 0
mean = lambda v: S.fmean(v) if (v := list(v)) else 0
ms = lambda x: f"{x / 1e3:.1f}" if abs(x) < 9950 else f"{x / 1e3:.0f}"
O, L = sum(rows["O"].values(), []), sum(rows["L"].values(), [])
t0 = q([r[0] - r[1] - r[2] for r in O[len(O) // 4:]], 0.5)
sec = lambda t: (t - t0) / 1e6
try:
    r = json.load(open(T + "/result")); m = r["measured"]; own = r["processes"].pop("drill")
    print("lock", *(f"{m[k + '_ms']:.0f}" for k in ("lock_to_credit_p50", "lock_to_credit_p99")), "order", *(f"{m[k + '_ms']:.0f}" for k in ("order_p50", "order_p99")), f"served {m['served']:.4f} seize {m['seizure_max_ms']} cores {sum(p['cores'] for p in r['processes'].values()):.1f}+{own['cores']:.1f} stolen {r['stolen_cores']} mb {max(max(p['memory_mb']) for p in r['processes'].values())} bad {len(r['violations'])} {failed}", *("/".join(f"{s[k + '_ms']:.1f}" for s in r["lock_stages"]) for k in ("all", "slowest")))
    print(sorted(max(p["memory_mb"]) for p in r["processes"].values())[-10:], "MB/s", int(sum(p["written_mb_per_s"] for p in r["processes"].values())))
except Exception as e: print(repr(e), open(T + "/log").read()[-500:])
venue = [n for n in rows["X"] if n.startswith("tidewater")]
leader = max(venue, key=lambda n: len(rows["G"][n]))
G, Q, X = rows["G"][leader], rows["Q"][leader], rows["X"][leader]
follower = next(n for n in venue if n != leader)
if "h" in views: print(re.search("model name.*: (.*)", (i := open("/proc/cpuinfo").read()))[1], "ifma" in i, os.uname().release, subprocess.getoutput("lscpu | grep -E 'Thread|L3' | tr -s ' \n' ' '"))
if "t" in views:
    print("s lock50/99 ord50/99 cpu% busy% est% bg/s rt lag99 queue check unch ready turns% flow% cong% catch% recheck/s")
    edges = [5, 10, 14, 18, 22, 25, 26, 27, 28, 31, 34, 37, 40, 43, 46, 50]
    for a, b in zip(edges, edges[1:]):
        w = lambda v: [r for r in v if a <= sec(r[0]) < b]
        l, o = [sum(r[2:]) for r in L if a <= r[1] / 1e6 < b], [r[2] for r in O if a <= r[1] / 1e6 < b]
        g, k, x, f, d = w(G), w(Q), w(X), w(rows["X"][follower]), b - a
        if g and f: print(a, f"{q(l, .5)//1000}/{q(l, .99)//1000} {q(o, .5)//1000}/{q(o, .99)//1000}", *(int(sum(r[i] for r in v) / d / 1e4) for v, i in ((x, 5), (x, 4), (g, 4))), f"{sum(r[8] for r in x) // d // 1000}k", ms(mean(r[5] for r in g)), q([r[6] for r in g], .99) // 1000, int(mean(r[7] for r in g) / 1e3), int(mean(r[3] for r in k) / 1e3), max(r[1] for r in k), max(r[2] for r in k), *(int(100 * mean(r[i] for r in v)) for v, i in ((k, 4), (g, 9), (g, 10), (g, 11))), (f[-1][10] - f[0][10]) // d)
if "b" in views:
    cut = {r[1]: r for r in G if 10 < sec(r[0]) < 50}
    stamps = sorted(cut)
    import bisect
    def cut_of(stamp):
        i = bisect.bisect_right(stamps, stamp) - 1
        return cut[stamps[i]] if i >= 0 and stamp - stamps[i] < 20000 else None
    print("blocks with messages: commit, check, wait, took (cpu); in the wait: ran (cpu, est), copied; p99 end")
    ends = C.defaultdict(dict)
    for n in sorted(venue, key=lambda n: n != leader):
        checked, x, out = {r[1]: r[0] for r in rows["C"][n]}, rows["X"][n], []
        for i, r in enumerate(x):
            if not r[7] or not (g := cut_of(r[1])) or r[1] not in checked: continue
            c, j, ahead = checked[r[1]], i - 1, [0, 0, 0, 0]
            while j >= 0 and x[j][0] > c:
                p = x[j]; part = max(0, p[3] + p[4] - max(c, p[3])) / max(1, p[4])
                ahead = [ahead[0] + part * p[4], ahead[1] + part * p[5], ahead[2] + part * (cut_of(p[1]) or [0] * 5)[4], ahead[3] + p[0] - max(c, p[3] + p[4])]; j -= 1
            out.append([r[3] + r[4] - g[0], r[2] - g[0], c - r[2], r[3] - c, r[4], r[5], *ahead]); ends[r[1]][n] = out[-1][0]
        out.sort()
        show = lambda v: " ".join(ms(mean(r[i] for r in v)) for i in range(1, 10))
        print(n[-1], show(out), "| top2%", show(out[-len(out) // 50:]), "|", ms(q([r[0] for r in out], .99)))
    print("first of five p99", ms(q([min(e.values()) for e in ends.values()], .99)), "blocks/s", len(G) // 51)
    x = [r for r in X if 10 < sec(r[0]) < 50 and cut_of(r[1])]
    print("over 8 ms:", sum(r[4] > 8000 for r in x), "s took cpu est cmd msg bg match")
    for r in sorted(sorted(x, key=lambda r: -r[4])[:60:10]): print(f"{sec(r[3]):.2f}", ms(r[4]), ms(r[5]), ms(cut_of(r[1])[4]), *r[6:10])
    slow = sorted(L, key=lambda r: -sum(r[2:]))[:len(L) // 100]
    print("slow locks by tenth of the wall second", [sum(int((t0 + r[1] + (time.time() - now()) * 1e6) % 1e6 // 1e5) == i for r in slow) for i in range(10)])
    print("by 100 ms", [(k / 10, n) for k, n in C.Counter(r[1] // 100000 for r in slow).most_common(8)])
if "c" in views and len(marks) == 2:
    (a, u), (b, v) = marks; roles = C.defaultdict(C.Counter)
    lead = {max((n for n in rows["X"] if n.split()[0] == l), key=lambda n: len(rows["G"][n])) for l in {n.split()[0] for n in rows["X"] if n[0] not in "o?"}}
    for n in v:
        k = n.split()[0]
        roles[("coll" if n in rows["X"] and k not in ("tidewater", "observer") else k) + "*" * (n in lead)].update(v[n] - u[n])
    for k, c in roles.items(): print(k, f"{sum(x for (_, u), x in c.items() if u == 'seconds') / (b - a):.1f}:", *stages.thread_use(c, b - a))
store = os.environ.get("TW_STORE", "target/samples")
samples = pickle.load(open(store, "rb")) if os.path.exists(store) else []
ls, os_ = C.defaultdict(list), C.defaultdict(list)
for r in L: ls[(t0 + r[1] + SHIFT) // 10**6].append(sum(r[2:]))
for r in O: os_[(t0 + r[1] + SHIFT) // 10**6].append(r[2])
for s in busy:
    if ALT and 10 < sec(s * 1e6) < 49 and s + 1 in busy and ls[s] and os_[s]:
        samples.append((t0, int(sec(s * 1e6)) // 2, bits(s), [math.log(x) for x in (q(ls[s], .5), q(ls[s], .99), q(os_[s], .5), q(os_[s], .99), busy[s + 1] - busy[s])]))
pickle.dump(samples, open(store, "wb"))
if "r" in views and samples:
    factors = [i for i in range(24) if len({s[2] >> i & 1 for s in samples}) > 1]
    groups = [lambda s: s[0], lambda s: s[1]] + [lambda s, i=i: s[2] >> i & 1 for i in factors]
    print(len(samples), "seconds; % change in lock50 lock99 order50 order99 cpu")
    table, errors = C.defaultdict(list), []
    for y in range(5):
        left, effects = [s[3][y] for s in samples], [C.Counter() for _ in groups]
        for _ in range(20):
            for g, e in zip(groups, effects):
                by = C.defaultdict(list)
                for s, r in zip(samples, left): by[g(s)].append(r)
                by = {k: mean(v) for k, v in by.items()}; e.update(by)
                left = [r - by[g(s)] for s, r in zip(samples, left)]
        for i, e in zip(factors, effects[2:]): table[i].append(f"{100 * (e[1] - e[0]):+.{int(y == 4)}f}")
        errors.append(f"{200 * S.pstdev(left) / len(left) ** .5:.1f}")
    print("; ".join(f"{i}: " + " ".join(v) for i, v in table.items()), "; se", *errors)
shutil.rmtree(T); shutil.rmtree(D, ignore_errors=True)
