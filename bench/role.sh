#!/usr/bin/env bash
# Runs one machine's part of a drill on separate machines, in the foreground. See docs/drills.md.
#
#     bench/role.sh SITE replica LEDGER SEAT FOLDER      founds FOLDER if it is new
#     bench/role.sh SITE observer LEDGER NUMBER FOLDER
#     bench/role.sh SITE feed-server NUMBER
#     bench/role.sh SITE relay
#     bench/role.sh SITE gateway NUMBER FOLDER
#     bench/role.sh SITE senders CONDUCTOR CONNECTED NUMBER...
#
# SITE is a copy of a folder from scripts/found-rehearsal. Before copying it, name its gateways:
#
#     bench/role.sh SITE gateways HOST:PORT...
#
# Gateways and senders are numbered from 0. Each sender is a process of one thread, which counts
# as one of the conductor's --machines, and senders take the gateways in turn. Those numbered under
# CONNECTED give each trader its own connection, so 15 of 75 connect a fifth of the traders.
set -euo pipefail

usage() {
    sed -n '2,/^set /s/^# \{0,1\}//p' "$0" >&2
    exit 2
}

[ $# -ge 2 ] || usage
program=${TIDEWATER:-tidewater} site=$1 role=$2
shift 2
export TIDEWATER_DEPLOYMENT=$site/deployment.toml

case $role in
replica)
    [ $# -eq 3 ] || usage
    replica=("$program" replica --ledger "$1" --replica "$2" --keys "$site/keys/$1-$2" --data "$3")
    [ -e "$3" ] || "${replica[@]}" --found
    exec "${replica[@]}"
    ;;
observer)
    [ $# -eq 3 ] || usage
    exec "$program" observer --ledger "$1" --keys "$site/keys/$1-observer-$2" --data "$3"
    ;;
feed-server)
    [ $# -eq 1 ] || usage
    exec "$program" feed-server --keys "$site/keys/tidewater-feeds-$1"
    ;;
relay)
    exec "$program" relay
    ;;
gateways)
    number=0
    for address in "$@"; do
        key=$site/keys/gateway-$((number++)).key
        "$program" keys new --key "$key" >/dev/null
        echo "$("$program" keys show --key "$key")@$address"
    done >"$site/gateways"
    ;;
gateway)
    [ $# -eq 2 ] || usage
    mapfile -t gateways <"$site/gateways"
    install -D -m 600 "$site/keys/gateway-$1.key" "$2/identity.key"
    exec "$program" gateway --stream "0.0.0.0:${gateways[$1]##*:}" --data "$2"
    ;;
senders)
    [ $# -ge 3 ] || usage
    mapfile -t gateways <"$site/gateways"
    for number in "${@:3}"; do
        options=(--join "$1" --threads 1 --gateway "${gateways[number % ${#gateways[@]}]}")
        if [ "$number" -lt "$2" ]; then options+=(--connection-each); fi
        "$program" drill --cluster "$site" "${options[@]}" &
    done
    wait
    ;;
*)
    usage
    ;;
esac
