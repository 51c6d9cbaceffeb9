# Steps that some cases share. Source it after lib.sh.
. "$CASES/steps.sh"
CHANGES=0
# soon COMMAND... repeats a test for 20 s.
soon() { local end=$((SECONDS + 20)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.2; done; }
has_mail() { nr inbox --key "$1" --state "$WORK/onlooker" 2>/dev/null | grep -q -- "${2:- USD}"; }
arrived() { soon has_mail "$@" || broken "nothing arrived for $1"; }
deposit() { must send --key "${BANK_KEY:-net/bank.key}" --to "$(address "$1")" --amount "$2" --asset USD; must receive --key "$1" "${@:3}"; }
