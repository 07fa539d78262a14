#!/usr/bin/env python3
"""Runs a command beside several probes, and says what the machine did in the worst moments."""
import bisect, collections, glob, mmap, os, re, subprocess, sys, tempfile, time

folder = tempfile.mkdtemp()
device = os.stat(folder).st_dev
VM = dict(compact_stall="cstall", thp_fault_alloc="thp", pgmajfault="majflt")

def counters():
    found = {}
    for row in map(str.split, open("/proc/diskstats")):
        if (int(row[0]), int(row[1])) == (os.major(device), os.minor(device)):
            found.update(rMB=int(row[5]) / 2048, wMB=int(row[9]) / 2048, dis=int(row[14]), disMB=int(row[16]) / 2048, disms=int(row[17]), fl=int(row[18]), flms=int(row[19]))
    vm = dict(map(str.split, open("/proc/vmstat")))
    found.update({short: int(vm[name]) for name, short in VM.items()})
    found["steal"] = int(open("/proc/stat").readline().split()[8]) * 10
    for name in ("cpu", "memory"):
        found["psi" + name[0]] = int(open("/proc/pressure/" + name).readline().split("=")[-1]) / 1000
    return found, int(vm["nr_dirty"]) // 256

def blocked():
    found = collections.Counter()
    for task in glob.glob("/proc/[0-9]*/task/[0-9]*"):
        try:
            stat = open(task + "/stat").read()
            if stat[stat.rindex(")") + 2] == "D":
                found[stat[stat.index("(") + 1 : stat.rindex(")")][:8] + ":" + open(task + "/wchan").read()[:9]] += 1
        except OSError:
            pass
    return ",".join(f"{k}*{n}" for k, n in found.most_common(4))

page = mmap.mmap(-1, 4096)
def file(name, flags=0):
    fd = os.open(f"{folder}/{name}.dat", os.O_RDWR | os.O_CREAT | flags)
    os.pwrite(fd, page, 0)
    os.fsync(fd)
    return fd
synced, direct = file("s"), file("d", os.O_DIRECT)
def touch():
    with mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE) as area:
        area.madvise(mmap.MADV_HUGEPAGE)
        area[2 << 20] = 1
def look():
    time.sleep(0)
probes = dict(sync=lambda: (os.pwrite(synced, b"x", 0), os.fdatasync(synced)), read=lambda: os.preadv(direct, [page], 0), sleep=lambda: time.sleep(0.01), huge=touch)
beat = mmap.mmap(-1, 32)
parent, children = os.getpid(), []
def fork(name, step):
    if pid := os.fork():
        return children.append(pid)
    with open(f"/dev/shm/{parent}.{name}", "w", buffering=1) as out:
        while os.getppid() == parent:
            step(out)
    os._exit(0)
for name, probe in probes.items():
    def step(out, name=name, probe=probe):
        began = time.time()
        if name == "sync":
            beat[:] = f"{began:32}".encode()
        probe()
        print(began, time.time() - began, file=out)
        if name != "sleep":
            time.sleep(0.02)
    fork(name, step)
fork("counters", lambda out: (print(repr((time.time(), *counters())), file=out), time.sleep(0.04)))
def step(out):
    time.sleep(0.05)
    if time.time() - float(beat[:]) > 0.15:
        print(time.time(), blocked() or "-", file=out)
time.sleep(0.1)
fork("blocked", step)
child, seconds = subprocess.Popen(sys.argv[1:], stderr=subprocess.PIPE, text=True), []
for line in child.stderr:
    if m := re.match(r"\s*(\d+)s .*credit p99\s+([\d.]+) (m?s)", line):
        seconds.append((time.time(), int(m[1]), float(m[2]) * (1 if m[3] == "ms" else 1000)))
child.wait()
time.sleep(1)
for pid in children:
    os.kill(pid, 9)
lines = lambda name: open(f"/dev/shm/{parent}.{name}").read().splitlines()
taken = {name: [tuple(map(float, it.split())) for it in lines(name)] for name in probes}
samples = [eval(it) for it in lines("counters")]
times = [it[0] for it in samples]
zero, last = seconds[0][0] - seconds[0][1], seconds[-1][0]
def account(a, b):
    x, y = samples[max(bisect.bisect(times, a) - 1, 0)], samples[min(bisect.bisect(times, b), len(times) - 1)]
    worst = " ".join(f"{n}={max([d for t, d in rows if t < b and t + d > a], default=0) * 1000:.0f}" for n, rows in taken.items())
    change = " ".join(f"{k}={y[1][k] - v:.0f}" for k, v in x[1].items() if y[1][k] - v >= 1)
    return f"@{a - zero:.1f} {worst} dirty={x[2]} {change}"
say = lambda *it: print(*it, file=sys.stderr)
say("ALL", account(zero, last))
inside = [(d, t) for t, d in taken["sync"] if zero < t < last]
say("slow syncs", " ".join(f"{t - zero:.1f}:{d * 1000:.0f}" for d, t in sorted(inside, reverse=True)[:8] if d > 0.03))
for d, t in sorted(inside, reverse=True)[:2] + [max((d, t) for t, d in taken["sync"] if not zero < t < last)]:
    if d > 0.05:
        say("SYNC", account(t, t + d), next((it.split(None, 1)[1] for it in lines("blocked") if t < float(it.split()[0]) < t + d + 0.1), ""))
t, _, p99 = max(seconds, key=lambda it: it[2])
say(f"WORST {p99:.0f}", account(t - 1.5, t))
