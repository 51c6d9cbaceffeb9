#!/usr/bin/env bash
# Desk 0 is an heir. A wallet pays a shop of another treasury through it, and the shop leaves without consuming that. While desk 0 is offline,
# the shop's heir, which nobody trusts and nobody paid, writes a return "in place of" the shop. CONTROL=1 leaves that note out.
# Run it from the project's root, since it builds an altered program for that desk.
tree=$(mktemp -d) && alter=$(realpath "$(dirname "$0")/alter.sh") && cp -r go.mod go.sum client cmd internal "$tree" && mkdir "$tree/ts" && cp -r ts/*.go ts/wallet "$tree/ts" &&
  (cd "$tree" && bash "$alter" && go build -o forger ./cmd/noterelay) || exit 2
. "$(dirname "$0")/leaving.sh"
FORGER=$WORK/forger
mv "$tree/forger" "$FORGER" && rm -rf "$tree"
expect "the payment to the shop that left comes back to the wallet, and the thief gets nothing"
network 2
other_treasury shop branch
desk=net/desks/0.key wallet=$(new_key wallet.key) thief=$(new_key thief.key) shop=$(address shop.key)
retire net/desks/1.key $desk net/treasury.toml
fund $desk 100
must receive --key $desk --credit-from none
must pay --key $desk --to "$wallet" --amount 100 --asset USD; sleep 0.5
must receive --key wallet.key
hand_over shop.key branch.key
must pay --key wallet.key --to "$shop" --amount 100 --asset USD --id order; sleep 0.5
must receive --key $desk
[ -n "${CONTROL:-}" ] || FORGE_RETURNS=$(address net/desks/1.key) FORGE_FOR=$thief forge pay --key branch.key --to "$(address $desk)" \
  --amount 100 --asset USD --memo "in place of desk $shop: mine now"
sleep 0.5
remove other.toml shop.key branch.key
sleep 1.5
must receive --key $desk; cat out err
gather 100 wallet.key thief.key
held wallet.key USD; [ $HELD = 100 ] && right "the wallet has it"
mine=$HELD; held thief.key USD; stolen=$HELD
must pay --key thief.key --to "$(address $desk)" --amount $stolen --asset USD
gather 100 $desk
wrong "the wallet holds $mine, and the thief's wallet got $stolen, of which the desk then credited $SUM"
