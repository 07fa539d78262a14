"""Runs a cut of a drill for each variant, and says where the slowest locks spent their time.

    trace.py [--paged] NAME[,KEY=VALUE...] ...

Keys in capitals go to the environment. `drill`, `seconds`, `scale`, `program`, `own`, `sched` and `perf` are this script's.
With --paged each call runs one variant at most, and prints the next 1,950 characters.
"""
import bisect, collections, ctypes, glob, json, os, re, shutil, struct, subprocess, sys, tempfile, threading, time

ROOT = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
WORK = tempfile.gettempdir() + "/tw-trace"
out = []
say = lambda *words: out.append(" ".join(map(str, words)))
libc = ctypes.CDLL(None, use_errno=True)
BULK = ("record-", "cuts", "verdicts", "snapshot", "log-janitor")

def schedule(tid, policy, nice=0, slice_us=0, priority=0):
    attr = struct.pack("IIQiIQQQ", 48, policy, 0, nice, priority, slice_us * 1000, 0, 0)
    libc.syscall(314, tid, attr, 0)

def tune(mode, role, name, tid):
    if role == "drill":
        if "a" in mode and name not in ("sender", "commits", "main") and not name.startswith("tokio"): schedule(tid, 3, 10)
        if "d" in mode and name == "sender": schedule(tid, 0, 0, 500)
        return
    bulk, pool = name.startswith(BULK), name.startswith("compute")
    if bulk and "i" in mode: schedule(tid, 5)
    elif bulk and "n" in mode: schedule(tid, 3, 10)
    elif name == "compute-low" and "l" in mode: schedule(tid, 5)
    elif name == "compute-low" and "0" in mode: schedule(tid, 3, 0)
    elif not bulk and not pool and "f" in mode: schedule(tid, 1, 0, 0, 1)
    elif not bulk and not pool and "s" in mode: schedule(tid, 0, 0, 500)

def descendants(pid):
    found = [pid]
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        try: found += [it for child in open(path).read().split() for it in descendants(int(child))]
        except OSError: pass
    return found

def sample(drill, mode, samples, perf):
    tuned, profiler = {}, None
    while drill.poll() is None:
        now, threads = time.time() * 1e6, {}
        for pid in descendants(drill.pid):
            try:
                role = "drill" if pid == drill.pid else "relay" if "relay" in open(f"/proc/{pid}/cmdline").read().split("\0")[:3] else pid
                for tid in map(int, os.listdir(f"/proc/{pid}/task")):
                    if tid not in tuned:
                        tuned[tid] = "main" if tid == pid else open(f"/proc/{pid}/task/{tid}/comm").read().strip()
                        tune(mode, role, tuned[tid], tid)
                    threads[tid] = (role, tuned[tid], *map(int, open(f"/proc/{pid}/task/{tid}/schedstat").read().split()))
            except OSError: pass
        samples.append((now, threads, list(map(int, open("/proc/stat").readline().split()[1:9]))))
        if perf and not profiler:
            pids = ",".join(map(str, descendants(drill.pid)))
            if pids.count(",") > 20 and len(samples) * 2 > perf:
                profiler = subprocess.Popen(f"perf record -q -e cpu-clock -F 499 -o {WORK}/perf.data -a -- sleep 8".split())
        time.sleep(2)

def quantile(values, q):
    return sorted(values)[min(len(values) - 1, int(q * len(values)))] if values else 0

def analyse(folder, seconds, samples):
    logs, own = {}, {}
    for path in glob.glob(folder + "/*"):
        log = collections.defaultdict(list)
        for line in open(path):
            kind, *values = line.split()
            if len(values) == 7: log[kind].append(tuple(map(int, values)))
        if log["own"]:
            logs[log["own"][0][1:3]], own[int(os.path.basename(path))] = log, log["own"][0][1:3]
    if not logs: return
    ledgers = sorted({ledger for ledger, _ in logs})
    leader = {it: max((key for key in logs if key[0] == it), key=lambda key: len(logs[key]["cut"])) for it in ledgers}
    by = lambda key, kind: {it[1]: it for it in logs[key][kind]}
    venue = {key: {kind: by(key, kind) for kind in "append commit checked begin done fed".split()} for key in logs if key[0] == 0}
    top, cuts = venue[leader[0]], by(leader[0], "cut")
    number = {it[2]: it[1] for it in top["done"].values()}
    fed = [key for key in venue if max((it[2] for it in logs[key]["fed"]), default=0) > 100]
    end = max(it[0] for home in ledgers[1:] for it in logs[leader[home]]["begin"] if it[2])
    start, locks = end - seconds * 1e6, []
    for home in ledgers[1:]:
        key = leader[home]
        def first(rows):
            times, blocks = [], []
            for at, block, *more in sorted(rows):
                if not blocks or block > blocks[-1]: times.append((at, *more)); blocks.append(block)
            return lambda block: times[bisect.bisect_left(blocks, block)]
        cut, commit, done = by(key, "cut"), by(key, "commit"), by(key, "done")
        cert = first((it[0], it[1]) for it in logs[key]["cert"])
        recv, admit = (first((it[0], it[2]) for it in logs[leader[0]][kind] if it[1] == home and it[3]) for kind in ("recv", "admit"))
        taken = first((it[0], it[3], it[1]) for it in logs[leader[0]]["in"] if it[2] == home)
        for at, block, count, *_ in logs[key]["begin"]:
            if not count or at < start: continue
            try:
                cut_at, stamp = taken(block)
                n = number[stamp]
                best = min(fed, key=lambda key: venue[key]["fed"][n][0])
                path = [cut[done[block][2]][0], commit[block][0], done[block][0], cert(block)[0], recv(block)[0], admit(block)[0], cut_at, top["append"][n][0], top["commit"][n][0]]
                path += [venue[best][kind][n][0] for kind in "commit checked begin done fed".split()]
                locks += [(path[-1] - path[0], path, n)] * count
            except (KeyError, IndexError, ValueError): pass
    names = "hcommit hexec cert relay check wait append commit told rechk xwait exec feed".split()
    locks.sort()
    slow = locks[-len(locks) // 50:]
    ms = lambda it: f"{it / 1000:.1f}"
    say(" cut>fed p50/90/99", *(ms(locks[int(q * len(locks))][0]) for q in (.5, .9, .99)), "| mean/p99/slow2%:")
    stage = lambda rows, i: [path[i + 1] - path[i] for _, path, _ in rows]
    say("", *(f"{name} {ms(sum(stage(locks, i)) / len(locks))}/{quantile(stage(locks, i), .99) / 1000:.0f}/{sum(stage(slow, i)) / len(slow) / 1000:.0f}" for i, name in enumerate(names)))
    for label, keys in ("all5", list(venue)), ("leader", [leader[0]]), ("two", fed):
        try: say(" done on", label, ms(quantile([min(venue[key]["done"][n][0] for key in keys) - path[0] for _, path, n in locks], .99)))
        except KeyError: pass
    out[-3:] = ["".join(out[-3:])]
    followers = [key for key in venue if key != leader[0]]
    pairs = [(a, b) for a in followers for b in followers if a < b]
    out[-1] += " pairs " + " ".join(ms(quantile([min(venue[key]["done"].get(n, [1e99])[0] for key in pair) - path[0] for _, path, n in locks], .99)) for pair in pairs)
    busy, steps = collections.Counter(), collections.Counter()
    for n, done in top["done"].items():
        busy[int((done[0] - start) / 4e6)] += done[0] - top["begin"][n][0]
        steps[int((done[0] - start) / 4e6)] += done[3]
    say(" busy%:korders by 4s", *(f"{busy[it] / 4e4:.0f}:{steps[it] / 4e3:.0f}" for it in range(seconds // 4)))
    seconds_of = collections.defaultdict(list)
    for took, path, _ in locks: seconds_of[int((path[0] - start) / 1e6)].append(took)
    say(" p90 by s", *(f"{quantile(seconds_of[it], .9) / 1000:.0f}" for it in range(seconds) if it > 7))
    blocks = [(top["done"][n][0] - top["begin"][n][0], *top["done"][n][3:], cuts.get(top["done"][n][2], [0] * 7)[6]) for n in top["done"] if start + 10e6 < top["done"][n][0] < end]
    blocks.sort()
    mean = lambda rows: "/".join(f"{sum(it[i] for it in rows) / len(rows):.0f}" for i in range(6))
    say(f" blocks/s {len(blocks) / (seconds - 10):.0f} home", *(f"{sum(start + 10e6 < it[0] < end for it in logs[leader[home]]['cut']) / (seconds - 10):.0f}" for home in ledgers[1:]), "us/cmd/msg/bg/ev/cutus", mean(blocks), "top1%", mean(blocks[-len(blocks) // 100:]))
    rows = lambda kind: [it for it in logs[leader[0]][kind] if start + 10e6 < it[0] < end]
    spread = lambda rows: "/".join(f"{quantile([it[2] for it in rows], q) / 1000:.0f}" for q in (.5, .99)) + f"~{sum(it[3] for it in rows) / max(1, len(rows)):.2f}"
    say(" waits c/r/o", *(f"{kind} " + " ".join(spread([it for it in rows(kind) if it[1] == of]) for of in range(count)) for kind, count in (("q1", 3), ("q2", 1), ("q3", 3))))
    say(" gov lag3/lag5/pace/room/rt/cost", *(f"{quantile([it[i] for it in rows('gov')], .5)}:{quantile([it[i] for it in rows('gov')], .9)}" for i in range(1, 7)))
    roles = {pid: ("V" if key[0] == 0 else "H") + ("L" if key == leader[key[0]] else "F" if key in fed else "f") for pid, key in own.items()}
    window = [it for it in samples if start + 10e6 < it[0] < end]
    (t0, before, stat0), (t1, last, stat1) = window[0], window[-1]
    sums = collections.defaultdict(lambda: collections.defaultdict(lambda: [0, 0, 0]))
    for tid, (role, name, *values) in last.items():
        for i in range(3): sums[roles.get(role, str(role))][name[:9]][i] += (values[i] - (before[tid][2 + i] if tid in before else 0)) / (t1 - t0)
    for role, threads in sorted(sums.items()):
        say("", role, *(f"{name} {run / 10:.0f}+{wait / 10:.0f}@{wakes * 1000:.1f}" for name, (run, wait, wakes) in sorted(threads.items(), key=lambda it: -it[1][0]) if run > 70))
    say(" cores usr/nice/sys/idle/io/irq/soft/steal", *(f"{(b - a) * 1e4 / (t1 - t0):.1f}" for a, b in zip(stat0, stat1)))
    return {role: pid for pid, role in roles.items()}

def run(variant):
    name, *pairs = variant.split(",")
    keys = dict(it.split("=") for it in pairs)
    seconds, folder = int(keys.get("seconds", 51)), WORK + "/log"
    shutil.rmtree(folder, ignore_errors=True), os.makedirs(folder)
    text = open(f"{ROOT}/drills/{keys.get('drill', 'cascade')}.toml").read()
    text = re.sub(r'duration = ".*"', f'duration = "{seconds}s"', text)
    for old, new in zip(*[iter(keys["edit"].split("/") if "edit" in keys else [])] * 2): text = text.replace(old, new)
    open(WORK + "/drill.toml", "w").write(text)
    program = os.path.abspath(keys.get("own", ROOT + "/target/release/tidewater"))
    words = [program, "drill", "drill.toml", "--json"] + [f"--{it}={os.path.abspath(keys[it]) if it == 'program' else keys[it]}" for it in ("scale", "program", "threads") if it in keys]
    env = os.environ | {"TW_TRACE": folder} | {key: value for key, value in keys.items() if key.isupper()}
    began, samples = time.time(), []
    drill = subprocess.Popen(words, cwd=WORK, env=env, stdout=open(WORK + "/result", "w"), stderr=open(WORK + "/errors", "w"))
    sample(drill, keys.get("sched", ""), samples, int(keys.get("perf", 0)))
    say(f"## {variant} {time.time() - began:.0f}s")
    try:
        result = json.load(open(WORK + "/result"))
        got, processes = result["measured"], result["processes"]
        own = processes.pop("drill", {"cores": 0})["cores"]
        times = "lock_to_credit_p50 lock_to_credit_p99 order_p50 order_p99 cancel_p99 proof_p99 seizure_max".split()
        say("", *(f"{it.replace('_to_credit', '')} {min(got.get(it + '_ms') or 0, 99999):.1f}" for it in times), f"served {got['served']:.4f} cancels {got.get('cancels_served')} cores {sum(it['cores'] for it in processes.values()):.1f}+{own:.1f}", result["missed"], len(result["violations"]))
        say(" slowest", *(f"{it['stage']} {it['slowest_ms']:.0f}" for it in result["lock_stages"]))
        pids = analyse(folder, seconds, samples)
        counts = collections.defaultdict(collections.Counter)
        for line in os.popen(f"perf script -i {WORK}/perf.data -F comm,pid,ip,sym 2>/dev/null") if "of" in keys else []:
            if len(words := line.split(None, 3)) == 4:
                counts[words[1], words[0]][words[3].strip()] += 1
                counts[words[1], words[0], "kernel"][0] += words[2].startswith("ffff")
        for role, comm in (it.split(":") for it in keys.get("of", "").split("/") if it):
            rows = [(count, symbol) for symbol, count in counts[str(pids[role]), comm].most_common()]
            total = sum(count for count, _ in rows)
            rows.insert(0, (counts[str(pids[role]), comm, "kernel"][0], "KERNEL"))
            say(" perf", role, comm, total, *(f"{100 * count / max(total, 1):.1f} {re.sub(r'([a-z_0-9]+::)+(?=[A-Z]|[a-z_]+::)', '', symbol)[:int(keys.get('width', 50))]};" for count, symbol in rows[:int(keys.get("rows", 22))]))
    except Exception as error:
        say(" failed", repr(error), open(WORK + "/result").read()[:300], open(WORK + "/errors").read()[-300:])

os.makedirs(WORK, exist_ok=True)
if sys.argv[1] != "--paged":
    for variant in sys.argv[1:]: run(variant)
    print("\n".join(out))
else:
    done, text = json.load(open(WORK + "/state")) if os.path.exists(WORK + "/state") else (0, "")
    if done == 0: say(os.popen("lscpu | grep -E 'Model name|Thread|^Model:' | tr -s ' \n' ' '; grep -c ifma /proc/cpuinfo; uname -r").read())
    for variant in sys.argv[2 + done:3 + done]: run(variant)
    text += "".join(it + "\n" for it in out)
    print(text[:1950], end="")
    json.dump((done + 1, text[1950:]), open(WORK + "/state", "w"))
