#!/usr/bin/env bash
# Runs a drill of many hosts on one machine. Each host is a network namespace with cores of its own,
# and the kernel limits what its link sends and drops the excess. Needs root and iproute2.
set -euo pipefail
if (($# != 7)); then
  echo "usage: $0 TESSEL_LAB SCENARIO SEED OUT HOSTS MBIT_S QUEUE_KB" >&2
  exit 2
fi
lab=$1 scenario=$2 seed=$3 out=$4 hosts=$5 mbit_s=$6 queue_kb=$7
name=tessel-$$ cores=$(($(nproc) / hosts))

clean_up() {
  for namespace in $(ip netns list | grep -o "^$name-[a-z0-9]*"); do
    ip netns pids "$namespace" | xargs -r kill -9
    ip netns delete "$namespace"
  done
  rm -rf "$out/data" "$out/accounts.bin"
}
trap clean_up EXIT

ip netns add "$name-switch"
ip -n "$name-switch" link add name switch up type bridge
for ((host = 0; host < hosts; host++)); do
  ip netns add "$name-$host"
  ip -n "$name-$host" link add name uplink type veth peer name "port$host" netns "$name-switch"
  ip -n "$name-switch" link set "port$host" master switch up
  ip -n "$name-$host" address add "10.1.0.$((host + 1))/24" dev uplink
  ip -n "$name-$host" link set uplink up
  ip -n "$name-$host" link set lo up
  tc -n "$name-$host" qdisc add dev uplink root tbf rate "${mbit_s}mbit" burst 128kb limit "${queue_kb}kb"
done

mkdir -p "$out"
"$lab" accounts "$out/accounts.bin"
start=$(($(date +%s) + 45))
for ((host = 0; host < hosts; host++)); do
  ip netns exec "$name-$host" taskset -c "$((host * cores))-$((host * cores + cores - 1))" \
    "$lab" drill "$scenario" --seed "$seed" --accounts "$out/accounts.bin" --data "$out/data/$host" \
    --out "$out/hosts/$host" --hosts "$(seq -s, -f '10.1.0.%g' "$hosts")" --host-index "$host" --start "$start" \
    >"$out/host-$host.log" 2>&1 &
done
wait
for ((host = 0; host < hosts; host++)); do
  echo "host $host:$(tc -n "$name-$host" -s qdisc show dev uplink | grep Sent)"
done
"$lab" merge "$scenario" "$out/hosts" --out "$out"
