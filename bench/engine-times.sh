#!/bin/bash
# `build` makes the benchmark and three recordings. `run` replays them side by side.
d=$(cd ..; pwd)/engine
if [ "$1" = build ]; then
  mkdir -p $d; cargo bench --no-run --locked -p tidewater-venues --bench traffic > $d/log 2>&1 || { tail -40 $d/log; exit 1; }
  cp $(grep -o 'target/release/deps/traffic-[0-9a-f]*' $d/log) $d/b; cd $d
  ./b save=v5 v5 ms=2 >/dev/null & ./b save=v6 ms=2 >/dev/null & ./b save=v6l ms=10 >/dev/null & wait; exit
fi
side=$(basename $PWD); cd $d; echo >> count.$side; turn=$(wc -l < count.$side)
if [ $side = start ]; then set -- "A=1 v5 1" "A=1 v6 1" "WHOLE=1 v6 1" "A=1 v5 4" "A=1 v6 4"
else set -- "A=1 v6 4" "LONG=32 v6 4" "A=1 v6l 4" "LONG=64 v6l 4" "AWAKE=1 v6 4"; fi
i=0; for c in "$@"; do read e f t <<< "$c"; first=$(( (i+turn) % 5 * 6 ))
  env $e taskset -c $first-$((first+5)) ./b replay=$f threads=$t > out.$i & i=$((i+1)); done; wait
lscpu | grep 'Model name\|per core' | tr -s ' '
i=0; for c in "$@"; do echo "$c:$(grep '^late' out.$i | cut -d, -f2-) $(grep -A2 '^late' out.$i | tail -2 | tr -s ' \n' ' ' | sed 's/2500000 orders//') $(grep -o '[0-9.]* s of helpers, digest .\{6\}' out.$i)"; i=$((i+1)); done
