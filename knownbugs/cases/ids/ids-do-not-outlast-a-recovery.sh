#!/usr/bin/env bash
# Ids mean the same after `desk recover`. CONTROL=1 goes on with the first key.
. "$(dirname "$0")/typescript.sh"
expect "a paid id repeats as saved, a message's id pays nothing, and a refused id stays refused"
network 2
key=net/desks/0.key
payee=$(address net/desks/1.key)
replace() { if [ -n "$CONTROL" ]; then cp "$2" "$3"; else must desk recover --recovery "$1" --out "$3"; fi; }
terms() { echo --to "$payee" --asset USD --id "$1" --memo "$1" --amount "$2"; }
must desk protect --key $key --state main --recovery desk.recovery
fund $key 1000 --state main
must send --key $key --state main $(terms message-1 0)
must pay --key $key --state main $(terms trade-1 5)
replace desk.recovery $key new.key

try send --key new.key --state a $(terms trade-1 0) # a slip, which is rightly turned down
[ "$RC" = 2 ] || broken "the message under a payment's id exited with $RC"
try pay --key new.key --state b $(terms trade-1 5)
[ "$RC" = 0 ] || fault "the exact repeat of a saved payment exited with $RC: $(tr '\n' ' ' <err)"
must fate --key new.key --state c --id trade-1 --json
[ "$(field outcome <out)" = saved ] || fault "fate calls it $(field outcome <out)"

try pay --key new.key --state d $(terms message-1 7)
waiting net/desks/1.key message-1
[ "$COUNT" = 1 ] || fault "a message's id also made a payment"

new_key joiner.key >/dev/null
try pay --key joiner.key --state e $(terms early 5)
[ "$RC" = 3 ] || broken "the overdraft exited with $RC"
other_treasury joiner.key
fund joiner.key 100 --state e
replace joiner.recovery joiner.key joiner2.key
try pay --key joiner2.key --state f $(terms early 5)
[ "$RC" = 3 ] || fault "an id that was refused before its key joined exited with $RC"
verdict "they do"
