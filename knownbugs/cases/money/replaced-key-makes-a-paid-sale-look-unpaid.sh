#!/usr/bin/env bash
# Cause: Failures in internal/cli/command/failures.go has no row for wire.Denied, which so gets the status of "unpaid".
# Trigger: the desk's key is replaced, and a till still has the old one. CONTROL=1: it is not replaced.
. "$(dirname "$0")/../lib.sh"
expect "'sale' never exits with 1 for a paid sale"
must dev up --dir net --desks 1 --tellers 1
SHOP=net/desks/0.key WALLET=$(new_key wallet.key)
fund $SHOP 1000
must desk protect --key $SHOP --recovery shop.recovery
must pay --key $SHOP --to "$WALLET" --amount 80 --asset USD
sleep 1
must request --key $SHOP --amount 80 --asset USD --reference lamp
must pay --key wallet.key --request "$(cat out)"
sleep 1
must receive --key $SHOP
must sale --key $SHOP --reference lamp --state till
[ -n "${CONTROL:-}" ] || must desk recover --recovery shop.recovery --out new.key
try sale --key $SHOP --reference lamp --state till
[ $RC != 1 ] || fault "it exits with 1: $(head -n 1 err)"
verdict "it exits with $RC"
