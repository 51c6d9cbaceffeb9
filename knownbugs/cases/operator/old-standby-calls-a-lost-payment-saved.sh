#!/usr/bin/env bash
# Release 04f6aac prepares a standby, which reads a payment that `node recover` then gives up. The chain grows past it, and that
# release prepares the standby again. The payment is repeated with its folder. With CONTROL=1 it is not prepared again.
STEPS=$(realpath "$(dirname "$0")/../steps.sh")
. "$(dirname "$0")/lib.sh"
. "$STEPS"
expect "a repeat says 'saved' only of a payment that has a note"
[ -x "${NOTERELAY_THIRD:-}" ] || broken "NOTERELAY_THIRD must name a build of 04f6aac"
must dev up --dir net --desks 1 --shards 16
desk=net/desks/0.key wallet=$(new_key wallet.key) shop=$(new_key shop.key)
prepare() { NOTERELAY=$NOTERELAY_THIRD must desk prepare --key $desk --state standby; }
pay() { try pay --key $desk --asset USD --id "$1" --memo "$1" --to "$2" --amount 100 "${@:3}"; }
fund $desk 1000
sleep 1
stop TERM 3 4
pay lost "$wallet"
prepare
lose_three_disks_and_recover
pay first "$shop" --state fresh
pay second "$shop" --state fresh
[ -n "${CONTROL:-}" ] || prepare
pay lost "$wallet" --state standby
repeat=$RC
waiting wallet.key lost
[ "$repeat" = 0 ] && [ "$COUNT" = 0 ] && wrong "it says so of the lost payment"
right "the repeat exits with $repeat, and the wallet has $COUNT notes"
