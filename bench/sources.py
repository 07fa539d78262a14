#!/usr/bin/env python3
"""Runs cascade with feed servers that read all five replicas, and shows what each choice of sources would give."""
import collections, itertools, os, pathlib, re, subprocess, sys, tempfile, time
work = pathlib.Path(tempfile.mkdtemp(dir="target")); (work / "trace").mkdir()
drill = subprocess.Popen(["target/release/tidewater", "drill", "drills/cascade.toml", "--data", work / "data", *sys.argv[1:]],
    env=os.environ | {"FEED_TRACE": str(work.resolve() / "trace")}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
at = {}
for line in drill.stdout:
    if found := re.match(r" *(\d+)s ", line):
        at[int(found[1])] = time.time() * 1e6
        if int(found[1]) == 41:
            import tomllib, urllib.request
            listed = tomllib.loads((work / "data/deployment.servers.toml").read_text())["ledger"]
            servers = [it for ledger in listed.values() for it in ledger.get("feed_server", [])]
            get = lambda it: urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{it['metrics_address']}/metrics").read().decode()
            feeds = [int(re.search(r"^tidewater_feed_server_feeds (\d+)", get(it), re.M)[1]) for it in servers]
            rows = subprocess.run(["ps", "-ww", "-o", "pid=,args=", "--ppid", str(drill.pid)], capture_output=True, text=True).stdout.splitlines()
            os.kill(next(int(it.split()[0]) for it in rows if f"feed-server-{feeds.index(max(feeds))}" in it), 9)
            print("killed the busier of", feeds, "then credit p99:", end=" ")
        if int(found[1]) >= 40: print(re.search(r"credit p99 +(\S+ ?m?s?)", line)[1], end=", ")
        if int(found[1]) >= 46: break
drill.kill(); drill.wait(); time.sleep(1)
blocks = collections.defaultdict(dict)
for line in min((work / "trace").iterdir()).read_text().splitlines()[:-1]:
    stamp, seat, leads, wall = map(int, line.split())
    if at[10] <= stamp <= at[40]: blocks[stamp][seat] = (leads, (wall - stamp) / 1e3)
subprocess.run(["rm", "-rf", work])
whole = [it for it in blocks.values() if len(it) == 5 and sum(l for l, _ in it.values()) == 1]
print("blocks", len(whole), "of", len(blocks), "cut to arrival ms p50/p90/p99/p99.9")
for leader, count in [(0, 1), (0, 2), (1, 0), (1, 1), (1, 2), (1, 4)]:
    times = sorted(min([*some, *(t for l, t in it.values() if l and leader)]) for it in whole
        for some in itertools.combinations([t for l, t in it.values() if not l], count))
    print(f"L{leader}F{count}", "/".join(f"{times[int(q * len(times))]:.1f}" for q in (.5, .9, .99, .999)), end="; ")
print()
