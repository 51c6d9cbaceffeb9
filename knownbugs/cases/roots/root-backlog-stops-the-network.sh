#!/usr/bin/env bash
# A treasury has many desks, and operators have two nodes. The account's shard has no majority for a while, since three nodes are down,
# and the desks of the other shards go on trading. Then the nodes return, with their disks. The root must catch up.
# With CONTROL=1 the same nodes are down, but the desks make 5 transitions each in place of 270, so the root has little to catch up with.
# It takes 3 minutes, and gigabytes. With DESK_FLAGS='-members 1024 -active 220' all other clients stop too, and it takes 50 GiB.
# Run it from the project's root, since it builds root-backlog.go against the client library.
here=$(realpath "$(dirname "$0")") project=$PWD
. "$(dirname "$0")/lib.sh"
expect "once all nodes are back, the root catches up, a stranger's notes are saved, and no node passes twice its memory_mib"
go -C "$project" build -o "$WORK/desks" "$here/root-backlog.go" || broken "the clients could not be built"
must dev up --dir net --desks 1 --nodes-per-operator 2 --shards 2 # one for each node, so that none moves by load
# No sibling may take a shard over meanwhile.
must dev down --dir net
sed -i 's/^grace_seconds = .*/grace_seconds = 3600/' net/operators/*/node-*/node.toml
must dev up --dir net
# The nodes grow by gigabytes while the bug is there, so the case ends before the machine runs short.
( while sleep 1; do [ "$(awk '/^MemAvailable/ { print int($2 * 100 / total) } /^MemTotal/ { total = $2 }' /proc/meminfo)" -gt 30 ] || { kill -KILL $(cat net/operators/*/node-*/node.pid); kill $$; exit; }; done ) &
largest() { for pid in $(cat net/operators/*/node-*/node.pid); do awk '/^VmHWM/ { print int($2 / 1024) }' /proc/$pid/status; done | sort -n | tail -n 1; }
node() { echo "net/operators/$1/node-$2"; }
down() { for o in 0 1 2; do pid=$(cat "$(node $o 1)/node.pid"); kill -KILL "$pid"; done; sleep 1; }
up() { for o in 0 1 2; do must dev start --dir net --operator $o --node 1; done; sleep 3; }
each=270; [ "${CONTROL:-}" = 1 ] && each=5
coproc DESKS { exec ./desks -each $each ${DESK_FLAGS:--members 220 -active 220}; }
while read -r word rest <&"${DESKS[0]}"; do
  case $word in
    down | outage) down ;;
    up) up ;;
    folded | stuck) break ;;
  esac
  echo >&"${DESKS[1]}"
done
[ "$word" = stuck ] && fault "the root is $word $rest"
[ "$word" = stuck ] || [ "$word" = folded ] || broken "the clients failed"
failed=0
for n in 1 2 3; do
  new_key $n.key >/dev/null
  try send --key 1.key --to "$(address $n.key)" --amount $n --asset USD
  [ "$RC" = 0 ] || failed=$((failed + 1))
done
[ $failed = 0 ] || fault "$failed of 3 notes between other keys were not saved"
peak=$(largest)
[ "$peak" -le 2048 ] || fault "a node reached $peak MiB"
verdict "it $word $rest, the notes were saved, and the largest node reached $peak MiB"
