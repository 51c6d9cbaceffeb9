#!/usr/bin/env bash
# The majority needs an operator with a slow disk or a lossy link. Run it from the project's root.
WORKLOAD=$(realpath workloads/ailing-needed.json)
. "$(dirname "$0")/lib.sh"
expect "no desk stands still for 10 s"
nr bench "$WORKLOAD" --opaque >figures.json 2>summary || broken "the run failed: $(tail -n 1 summary)"
stall=$(field longest_stall_ms <figures.json)
[ "${stall%.*}" -lt 10000 ] && right "the longest stall was $stall ms"
wrong "one did for $stall ms"
