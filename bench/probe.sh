#!/usr/bin/env bash
# probe.sh DRILL MODE
cd "$(dirname "$0")/.."
work=$(mktemp -d -p target); trap 'rm -rf "$work"' EXIT
target/release/tidewater drill drills/$1.toml --json --data $work/data >$work/result 2>$work/log &
drill=$!
until grep -qE "^ *10s " $work/log || ! kill -0 $drill 2>/dev/null; do sleep 0.1; done
[ $1 = cascade ] && python3 bench/probe.py $work/data 38 $2 >$work/out
wait $drill || tail -n 2 $work/log
[ $1 = cascade ] || { bench/restart.py $work/data; grep -E '^ *(4[1-9]|50)s ' $work/log | awk '{printf "%s %s %s;", $1,$5,$(NF-5)}'; grep -h PROBE $work/data/logs/tidewater-1.log | sed 's/.*PROBE//' | tail -n 6 | tr '\n' ';'; echo; }
case $2 in perf*) perf report -i /tmp/disk/p.data ${3:+--comm $3} --sort sym --stdio 2>/dev/null | grep -v '^#' | head -n 24 | sed -E 's/\[.\] //; s/tidewater_//g; s/[a-z_0-9]+:://g; s/ +/ /g' | cut -c1-42 | tr '\n' ';'; echo;; *) cat $work/out;; esac
echo "$* BG=${TW_BG:-} $(scripts/drill-figures <$work/result | sed -E 's/(lock_to_credit|_ms|_per_s)//g; s/ (cancel|proof|drain|sending|accepted|seizures|all_locks)[a-z_0-9]*=[^ ]*//g')"
