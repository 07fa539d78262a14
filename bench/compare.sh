#!/usr/bin/env bash
# One timed cascade, and in turn one further measurement.
echo >>runs; run=$(wc -l <runs)
bench/time-drill.sh cascade 10 38 | grep -v '^saltmarsh' | cut -c1-720 | sed '5,6d'
if ((run == 1)); then
  printf '#!/bin/bash\n[ "$1" = replica ] && set -- "${@:1:$#-4}"\nexec %s "$@"\n' "$PWD/target/release/tidewater" >without-flags
  chmod +x without-flags
  TIDEWATER=$PWD/without-flags timeout 150 taskset -c 0-13 python3 ../shared/studies/feeds/feeds-stay-late-after-a-pause.py 2>&1 | tail -n 1 | cut -c1-300
elif ((run == 2)) && [ -x bench/sources.py ] && [ -e crates/runtime/feeds/benches ]; then
  timeout 150 bench/sources.py 2>&1 | tail -n 3
elif ((run == 3)) && [ -e crates/runtime/feeds/benches ]; then
  timeout 100 cargo bench -q -p tidewater-feeds --bench feeds 2>&1 | tail -n 4
fi
