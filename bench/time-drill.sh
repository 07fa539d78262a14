#!/usr/bin/env bash
# Runs a drill with the release build, and shows where the time goes in a part of it.
#
# Usage: bench/time-drill.sh NAME FROM SECONDS [OPTION...]
#
# For the crash in `cascade`, that is `cascade 10 38`. The options go to the drill.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d -p target)
trap 'rm -rf "$work"' EXIT
target/release/tidewater drill "drills/$1.toml" --json --data "$work/data" "${@:4}" >"$work/result" 2>"$work/log" &
drill=$!
until grep -qE "^ *$2s " "$work/log" || ! kill -0 $drill 2>/dev/null; do sleep 0.1; done
bench/stages.py "$work/data" "$3" || true
wait $drill || tail -n 3 "$work/log"
scripts/drill-figures <"$work/result"
