#!/usr/bin/env bash
# A forger with one token and 5,000 keys sends a desk amounts that it does not credit. One other sender does so too.
# The desk runs one `receive` with a token of the default rate. CONTROL=1 leaves the forger out.
. "$(dirname "$0")/lib.sh"
expect "the other sender's note goes back in that run"
network
desk=net/desks/0.key
sed -i '/credit-from/d' $desk
must receive --key $desk --credit-from none
must token issue --config net/operators/0/node-0/node.toml --out desk.token
[ -n "${CONTROL:-}" ] || wire $desk <<'PY' || broken "the forgeries could not be sent"
to, link = public(load_key(sys.argv[1])), Link(0)
for _ in range(20):
    assert link.send([seal(Ed25519PrivateKey.generate(), to, b"USD", 1) for _ in range(250)])
PY
new_key sender.key >/dev/null
must send --key sender.key --to "$(address $desk)" --amount 1 --asset USD
must receive --key $desk --token desk.token --credit-from none
sleep 1
must inbox --key sender.key --json
[ -s out ] && right "it did"
wrong "it waits behind the forger's"
