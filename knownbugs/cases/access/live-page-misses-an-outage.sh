#!/usr/bin/env bash
# Three operators of an idle network are paused together, while operator 0's live page is watched.
. "$(dirname "$0")/lib.sh"
. "$CASES/steps.sh"
expect "the page never counts a majority in every shard while only two operators answer"
network
sleep 3
kill -STOP $(pids 2; pids 3; pids 4)
python3 - "http://$(setting 0 web)/live.json" "$(grep -o 'nrtoken1\.\S*' net/token)" <<'PY'
import json, sys, time, urllib.request
get = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
for _ in range(25):
    view = json.load(get(urllib.request.Request(sys.argv[1], headers={"Authorization": "Bearer " + sys.argv[2]})))
    if sum(o["answers"] for o in view["operators"]) < view["needed"] and view["shards_without_majority"] == 0: sys.exit(3)
    time.sleep(0.2)
PY
status=$?
kill -CONT $(pids 2; pids 3; pids 4)
case $status in 0) right "it does not" ;; 3) wrong "it does" ;; esac
broken "the page could not be read"
