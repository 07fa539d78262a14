#!/usr/bin/env bash
# Runs a drill through gateways, with everything on this machine, and prints the drill's JSON.
#
#     bench/through-gateways.sh FOLDER FIRST_PORT GATEWAYS SCENARIO [DRILL OPTIONS...]
#
# It founds a cluster in FOLDER, which must be new, and leaves the logs there. It uses 60 ports, one
# more for each gateway, and those 1,000 and 2,000 higher. Each gateway's processor time goes to standard error.
set -euo pipefail

if [ $# -lt 4 ]; then
    sed -n '2,/^set /s/^# \{0,1\}//p' "$0" >&2
    exit 2
fi
root=$(dirname "$0")/.. program=${TIDEWATER:-tidewater} site=$1 port=$2 count=$3
shift 3

mapfile -t addresses < <(seq -f 127.0.0.1:%g "$port" 3 $((port + 57)))
TIDEWATER_SERVERS="127.0.0.1 127.0.0.1" "$root/scripts/found-rehearsal" "$site" "${addresses[@]}" >/dev/null
trap '{ kill -KILL $(jobs -p); wait; } 2>/dev/null; rm -r "$site/data"' EXIT
mkdir "$site/data"
for ledger in tidewater ledger{1..3}; do
    for seat in {0..4}; do
        "$root/bench/role.sh" "$site" replica "$ledger" "$seat" "$site/data/$ledger-$seat" \
            &>"$site/$ledger-$seat.log" &
    done
    for number in 0 1; do
        name=$ledger-observer-$number
        "$root/bench/role.sh" "$site" observer "$ledger" "$number" "$site/data/$name" &>"$site/$name.log" &
    done
done
for number in 0 1; do
    "$root/bench/role.sh" "$site" feed-server "$number" &>"$site/feed-server-$number.log" &
done
for number in 0 1 2; do
    "$root/bench/role.sh" "$site" relay &>"$site/relay-$number.log" &
done
gateways=() options=()
for ((number = 0; number < count; number++)); do
    address=127.0.0.1:$((port + 60 + number))
    "$program" gateway --deployment "$site/deployment.toml" --stream "$address" \
        &>"$site/gateway-$number.log" &
    gateways+=($!) options+=(--gateway "$address")
done

status=0
"$program" drill "$@" --cluster "$site" "${options[@]}" --plot "$site/timeline.svg" --json || status=$?
ps -o times=,rss= -p "${gateways[*]}" | awk '{ printf "gateway: %d s, %d MB\n", $1, $2 / 1024 }' >&2
exit "$status"
