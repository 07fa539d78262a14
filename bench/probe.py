#!/usr/bin/env python3
"""Runs `cascade` while switches change each second, and traces its slowest locks and orders.

    bench/probe.py TIDEWATER FOLDER [OPTION...]

FOLDER keeps each run's windows, so that later runs can compare all so far.
"""
import bisect, collections, ctypes, json, math, os, pathlib, random, shutil, statistics, struct
import subprocess, sys, tempfile, threading, time

S, LEAD = 1_000_000, 600_000
SWITCHES = "nopass homegap venuegap cap idlevenue idlehome idleeffects longslice venuepass".split()
program, kept, options = sys.argv[1], pathlib.Path(sys.argv[2]), sys.argv[3:]
kept.mkdir(exist_ok=True)
number = len(list(kept.glob("*.json")))
rng = random.Random(number)
def draw():
    return rng.getrandbits(len(SWITCHES) - 1) << 1
is_plain = number in (0, 3) and not os.environ.get("MIX")
plan = [0] if is_plain else [draw() for _ in range(127)]
mask_at = lambda t: plan[(t + LEAD) // S % len(plan)]
trace, data = pathlib.Path(tempfile.mkdtemp(dir="/dev/shm")), kept / "data"
libc, done, runnable = ctypes.CDLL(None), threading.Event(), []
now = lambda: time.time_ns() // 1000

def sample():
    file = os.open("/proc/loadavg", os.O_RDONLY)
    while not done.is_set():
        runnable.append((now(), int(os.pread(file, 99, 0).split()[3].split(b"/")[0])))
        time.sleep(0.002)

def name_of(path):
    words = path.read_text().replace("=", "\0").split("\0")
    given = dict(zip(words, words[1:]))
    return words[1], given.get("--ledger", ""), given.get("--replica", path.stem)

def schedule():
    while not done.is_set():
        threads = []
        for path in trace.glob("*.name"):
            try:
                if name_of(path)[0] in ("replica", "feed-server"):
                    for it in pathlib.Path(f"/proc/{path.stem}/task").iterdir():
                        threads.append((int(it.name), (it / "comm").read_text().strip(), name_of(path)[1] == "tidewater"))
            except (OSError, IndexError):
                pass
        time.sleep((S - (now() + LEAD) % S) / S)
        mask = mask_at(now() + 1000)
        for thread, name, of_venue in threads:
            bit = {"cuts": 4 if of_venue else 5, "effects": 6}.get(name, 30)
            policy = 5 if mask >> bit & 1 else 0
            is_bulk = name in ("cuts", "effects", "compute-low", "snapshot")
            runtime = 20_000_000 if is_bulk and mask >> 7 & 1 else 0
            nice = 3 if name == "compute-low" else 0
            libc.syscall(314, thread, struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, runtime, 0, 0), 0)
        time.sleep(0.8)

usage = []
def count_threads():
    while not done.wait(2):
        used = collections.Counter()
        for path in trace.glob("*.name"):
            try:
                role, ledger, _ = name_of(path)
                role = role[0] + ("" if not ledger else "V" if ledger == "tidewater" else "H")
                for it in pathlib.Path(f"/proc/{path.stem}/task").iterdir():
                    name = role + ":" + (it / "comm").read_text().strip()[:9]
                    running, waiting, _ = map(int, (it / "schedstat").read_text().split())
                    used[name, 0] += running
                    used[name, 1] += waiting
            except (OSError, IndexError):
                pass
        usage.append((now(), used))
        time.sleep(2.3)

helpers = [threading.Thread(target=it) for it in [sample, count_threads if is_plain else schedule]]
[it.start() for it in helpers]
env = dict(os.environ, PROBE=str(trace), PROBE_PLAN=",".join(map(str, plan)))
drill = subprocess.run([program, "drill", "drills/cascade.toml", "--json", "--data", data, *options], env=env, capture_output=True)
done.set()
[it.join() for it in helpers]
shutil.rmtree(data, ignore_errors=True)
figures = subprocess.run(["scripts/drill-figures"], input=drill.stdout, capture_output=True).stdout.decode()
figures = dict(it.split("=") for it in figures.split()[1:])
if not figures:
    sys.exit(drill.stderr.decode()[-1000:])
records = collections.defaultdict(lambda: collections.defaultdict(list))
for path in trace.glob("*.name"):
    name, raw = name_of(path), path.with_suffix(".bin").read_bytes()
    for it in struct.iter_unpack("12Q", raw[: len(raw) // 96 * 96]):
        records[it[0]][name].append(it[1:])
shutil.rmtree(trace)

mean = lambda xs: statistics.fmean(list(xs) or [0])
def quantile(xs, q):
    xs = sorted(xs)
    return xs[int(q * (len(xs) - 1))] if xs else 0
def row(label, xs, scale=1, digits=0):
    print(label, *(f"{x / scale:.{digits}f}" for x in xs))
every = lambda kind: [it for its in records[kind].values() for it in its]
locks, orders = every(7), [it for it in every(9) if it[3]]
origin = locks[0][7]
in_crash = lambda t: 10 * S <= t - origin < 50 * S
is_venue = lambda name: name[1] in ("venue", "tidewater")
venue = [name for name in records[1] if is_venue(name)]
leader = max(venue, key=lambda name: len(records[5][name]))
blocks = {name: {it[0]: it for it in records[1][name]} for name in venue}
checked = {name: dict(it[:2] for it in records[10][name]) for name in venue}
fed = {name: dict(it[:2] for it in records[4][name]) for name in venue}
served = {}
for name, its in records[6].items():
    for stamp, at, seat, *_ in its:
        served[stamp] = min(served.get(stamp, (at, seat)), (at, seat))
took = lambda lock: lock[6] - lock[0]
limit = quantile(map(took, locks), 0.99)
slow = [it for it in locks if took(it) >= limit]
order_limit = quantile((it[2] - it[0] for it in orders), 0.99)
slow_orders = [it for it in orders if it[2] - it[0] >= order_limit]
def spread(label, times, place, count):
    counts = collections.Counter(map(place, times))
    row(label, (100 * counts[it] / len(times) for it in range(count)))

def lock_path(lock):
    at, seat = served[lock[4]]
    name = next(it for it in venue if it[2] == str(seat))
    block = blocks[name][lock[4]]
    moments = [*lock[:5], block[1], checked[name][lock[4]], block[2], block[3], fed[name][lock[4]], at, lock[5], lock[6]]
    return [b - a for a, b in zip(moments, moments[1:])] + [block[4]]
def order_path(order):
    block = blocks[leader][order[1]]
    moments = [order[0], order[1], block[1], block[2], block[3], order[2]]
    return [b - a for a, b in zip(moments, moments[1:])]
def paths():
    print("sign hcut hcommit vcut commit check wait exec enc server drill usable cpu")
    for label, its in (("all", locks[::20]), ("slow", slow)):
        row(label, map(mean, zip(*(lock_path(it) for it in its if it[4] in served))), 1000, 1)
    for label, its in (("ord cut/commit/wait/exec/ans", orders[::20]), ("slow", slow_orders)):
        row(label, map(mean, zip(*(order_path(it) for it in its if it[1] in blocks[leader]))), 1000, 1)

def phases():
    print("price phase", origin % 200_000 // 1000)
    spread("slow/50ms", [it[0] for it in slow], lambda t: (t + 25_000) % S // 50_000, 20)
    spread("slow/price 20ms", [it[4] for it in slow], lambda t: (t - origin) % 200_000 // 20_000, 10)
    spread("slow/5s", [it[0] for it in slow], lambda t: (t - origin) // (5 * S), 12)
    spread("ord/50ms", [it[0] for it in slow_orders], lambda t: (t + 25_000) % S // 50_000, 20)
    spread("ord/5s", [it[0] for it in slow_orders], lambda t: (t - origin) // (5 * S), 12)
    bins = collections.defaultdict(list)
    for at, count in runnable:
        if in_crash(at):
            bins[min(at % S // 20_000, 10 + at % S // 200_000)].append(count)
    row("runnable/20ms", (mean(bins[it]) for it in sorted(bins)))

def cuts():
    for label, wanted in (("venue", True), ("home", False)):
        names = [it for it in records[2] if it[0] == "replica" and is_venue(it) == wanted]
        groups = collections.defaultdict(list)
        for name in names:
            cpu = 0
            for began, ended, used, stamp, is_pass, *_ in records[2][name]:
                cpu += used
                if stamp:
                    if in_crash(stamp):
                        groups[is_pass, (mask_at(stamp) >> 4 & 1) + 2 * (mask_at(stamp) >> 8 & 1) if wanted else mask_at(stamp) >> 5 & 1].append((cpu, used, ended - stamp))
                    cpu = 0
        for key, its in sorted(groups.items()):
            row(f"{label}{key[0]}{key[1]} cpu/last/age", map(mean, zip(*its)), 1000)

def block_times():
    follower = next(it for it in venue if it != leader)
    its = [it for it in records[1][follower] if in_crash(it[0])]
    print(len(its) // 40, "blocks/s; n wall p99 cpu after cmd msg bg match threads")
    kinds = {"first": lambda it: it[0] % S < 3000, "price": lambda it: it[10] & 1, "0-20": lambda it: it[0] % S < 20_000,
        "20-80": lambda it: 20_000 <= it[0] % S < 80_000, "rest": lambda it: it[0] % S > 300_000, ">7ms": lambda it: it[3] - it[2] > 7000}
    for label, wanted in kinds.items():
        some = [it for it in its if wanted(it)]
        walls = [it[3] - it[2] for it in some]
        times = [mean(walls), quantile(walls, 0.99), mean(it[4] for it in some), mean(it[5] - it[3] for it in some)]
        print(label, len(some), *(f"{it / 1000:.1f}" for it in times), *(f"{mean(it[k] for it in some):.0f}" for k in (6, 7, 8, 9)), f"{mean(it[10] >> 2 for it in some):.1f}")
    busy = collections.Counter()
    for it in its:
        busy[min(it[2] % S // 20_000, 10 + it[2] % S // 200_000)] += it[5] - it[2]
    row("busy/20ms", (busy[it] / (8000 if it < 10 else 80_000) for it in sorted(busy)))
    row("idle copy ms/s", [sum(it[1] - it[0] for it in records[3][follower] if in_crash(it[0])) / 40], 1000, 1)

def thread_use():
    (began, before), *_, (ended, after) = [it for it in usage if 30 * S <= it[0] - origin < 50 * S]
    used, span = after - before, (ended - began) * 1000
    print(*(f"{name} {n / span:.2f}/{used[name, 1] / span:.2f}" for (name, kind), n in used.most_common() if kind == 0 and n / span > 0.08))

windows = collections.defaultdict(lambda: ([], []))
for it in locks:
    windows[(it[0] + LEAD) // S][0].append(took(it))
for it in orders:
    windows[(it[0] + LEAD) // S][1].append(it[2] - it[0])
rows = [[plan[second % len(plan)], round(second - origin / S), quantile(a, 0.5), quantile(a, 0.99), quantile(b, 0.5), quantile(b, 0.99)]
    for second, (a, b) in windows.items() if 11 * S <= second * S - origin < 49 * S]
(kept / f"{number}.json").write_text(json.dumps([] if is_plain else rows))

def effects():
    """Fits the logarithm of each figure to the switches, the run and the part of the crash."""
    runs = [json.loads(it.read_text()) for it in kept.glob("*.json")]
    its = [(run, *it) for run, some in enumerate(runs) for it in some]
    factors = [[it[1] >> bit & 1 for it in its] for bit in range(len(SWITCHES))] + [[it[0] for it in its], [it[2] // 3 for it in its]]
    print(len(its), "windows, % of lock p50 p99, order p50 p99")
    table = []
    for column in range(3, 7):
        left, fits = [math.log(max(it[column], 1)) for it in its], [collections.Counter() for _ in factors]
        for _ in range(30):
            for levels, fit in zip(factors, fits):
                groups = collections.defaultdict(list)
                [groups[level].append(x) for level, x in zip(levels, left)]
                steps = {level: mean(xs) for level, xs in groups.items()}
                fit.update(steps)
                left = [x - steps[level] for level, x in zip(levels, left)]
        table.append([100 * (math.exp(fit[1] - fit[0]) - 1) for fit in fits[: len(SWITCHES)]] + [200 * statistics.pstdev(left) / len(its) ** 0.5])
    for label, xs in zip(SWITCHES + ["+-"], zip(*table)):
        row(label, xs)

print(*(figures.get(it) for it in "lock_to_credit_p50_ms lock_to_credit_p99_ms order_p50_ms order_p99_ms served seizure_max_ms cores written_mb_per_s stolen_cores violations".split()))
for view in [paths, phases, cuts] + ([block_times, thread_use] if is_plain else [effects]):
    try:
        view()
    except Exception as error:
        print(view.__name__, repr(error))
