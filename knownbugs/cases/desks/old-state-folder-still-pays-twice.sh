#!/usr/bin/env bash
# The state folder is one that 04f6aac wrote. $NOTERELAY_THIRD names a build of that commit.
# The old desk is backed up, pays on and stops. The backup is copied over its folder, and the new program starts on it.
# CONTROL=1 has the new program write the folder from the beginning.
. "$(dirname "$0")/lib.sh"
expect "the desk reports the damage or repeats its first answers, and each id pays once"
NEW=$NOTERELAY OLD=${NOTERELAY_THIRD:-}
[ -x "$OLD" ] || broken "\$NOTERELAY_THIRD is not a build of 04f6aac"
must dev up --dir net --desks 2 --shards 16
key=net/desks/0.key payee=$(address net/desks/1.key) memo=$(printf 'x%.0s' $(seq 20000))
pay() { try pay --key $key --to "$payee" --amount 1 --asset USD --memo "$memo" --id "$1"; }
[ -n "${CONTROL:-}" ] || NOTERELAY=$OLD
fund $key 1000
run_desk $key || broken "the desk did not start"
sleep 1
cp -a state backup
for id in $(seq -f trade-%g 60); do pay "$id"; [ "$RC" = 0 ] || broken "$id was not saved"; done
kill "$DESK_PID"; wait "$DESK_PID"
NOTERELAY=$NEW
cp -a backup/. state
run_desk $key || right "the desk did not start: $(head -c 200 desk.err)"
for id in $(seq -f trade-%g 60); do pay "$id"; done
held $key USD
[ "$HELD" = 940 ] || wrong "the new desk started with no complaint, and the balance is $HELD in place of 940"
right "60 ids paid 60"
