#!/usr/bin/env bash
# Nine operators with 16,384 shards have stopped together, and start again on one core, with no load. They should serve.
# In the control, they start on all cores, which must be many and idle.
. "$(dirname "$0")/lib.sh"
. "$CASES/steps.sh"
expect "a note is saved within 30 s"
must dev up --dir net --desks 1 --tellers 0 --operators 9 --shards 16384 --set-up-only
must dev down --dir net
new_key sender.key >/dev/null
to=$(new_key friend.key)
[ "${CONTROL:-}" = 1 ] || use_one_core
for o in $(seq 0 8); do "$NOTERELAY" node run --config "$(config "$o")" 2>>"$(home "$o")/node.log" & done
sleep 5
end=$((SECONDS + 30))
while [ $SECONDS -lt $end ]; do
  try send --key sender.key --to "$to" --amount 1 --asset USD --timeout 2s
  [ "$RC" != 0 ] || right "it was saved"
done
wrong "$(head -n 1 err)"
