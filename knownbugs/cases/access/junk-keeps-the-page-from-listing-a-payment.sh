#!/usr/bin/env bash
# Cause: the page's list comes from the statement (ts/example/session.ts, #readPast), which reads the whole mailbox first.
# Trigger: 1 GB of a stranger's messages wait ahead of a payment. CONTROL=1: 10 MB. It needs Chromium, and a fast machine may need a larger $MB.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/tellers.sh"
expect "the page lists a payment within 20 s of showing it in the balance"
must dev up --dir net --desks 1 --tellers 1 --operators 1 --shards 16
WALLET=$(new_key wallet.key)
deposit net/desks/0.key 2000
must pay --key net/desks/0.key --to "$WALLET" --amount 500 --asset USD
arrived wallet.key
wire "$([ -n "${CONTROL:-}" ] && echo 10 || echo "${MB:-1000}")" <<'PY' || broken "the junk could not be sent"
stranger, link, to = Ed25519PrivateKey.generate(), Link(0), public(load_key("wallet.key"))
for n in range(int(sys.argv[1])):
    notes = [seal(stranger, to, b"USD", 0, b"m" * 250000) for _ in range(4)]
    assert any(link.send(notes) or time.sleep(0.1) for _ in range(50))
PY
must pay --key net/desks/0.key --to "$WALLET" --amount 777 --asset USD
WAITED=$(PYTHONPATH=$CASES/access python3 -B - "http://$(setting 0 web)/wallet/" 2>page.err <<'PY'
import sys, time
from page import Browser, Tab
with Browser() as browser:
    tab = Tab(browser, sys.argv[1], "wallet.key")
    tab.shows("#balances", "12.77")
    began = time.time()
    while "7.77" not in tab.text("#activity") and time.time() - began < 40: time.sleep(0.5)
    print(int(time.time() - began))
PY
) || broken "the page failed: $(tail -n 1 page.err | head -c 200)"
[ "$WAITED" -lt 20 ] && right "it took $WAITED s"
wrong "it took at least $WAITED s"
