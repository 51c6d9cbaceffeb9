#!/usr/bin/env bash
# Cause: a serving node hears of a revocation only by its neighbours' offers, every 2 s (internal/protocol/access; journal/revocations.md),
#   and its peers save its notes meanwhile.
# Trigger: operator 4 is cut off from its peers while the token is revoked. A client stays connected to it. CONTROL=1 leaves the cut out.
# It needs root and nft, which it uses in a network namespace of its own.
[ -n "${OWN_NET:-}" ] || { unshare -n true || exit 2; OWN_NET=1 exec unshare -n bash "$0"; }
ip link set lo up
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/tellers.sh"
expect "no note that is sent after a confirmed revocation is saved"
must dev up --dir net --desks 1 --tellers 0 --shards 16
stop TERM 4
setpriv --regid 4242 --clear-groups "$NOTERELAY" node run --config "$(config 4)" 2>node4.log &
ready 4 || broken "$FAULTS"
WEB=$(setting 4 web) LISTEN=$(setting 4 listen) SAVED=
for round in 1 2 3 4 5; do
  rm net/token; must token issue --config "$(config 0)" --out net/token
  ID=$(cat out err | grep -om1 '[0-9a-f]\{16,\}' | head -n 1)
  [ -n "${CONTROL:-}" ] || nft -f - <<NFT || broken "nft failed"
table ip cut { chain out { type filter hook output priority 0
  tcp flags rst accept
  meta skgid 4242 tcp sport != ${WEB#*:} reject with tcp reset
  tcp dport ${LISTEN#*:} reject with tcp reset
}
}
NFT
  sleep 1
  must token revoke --config "$(config 0)" --id "$ID"
  sleep 1.$((round * 17))
  COUNT=$(wire <<'PY'
import subprocess
key, saved, link = Ed25519PrivateKey.generate(), 0, None
try: link = Link(4, 3)
except OSError: pass
subprocess.run("nft flush ruleset", shell=True)
end = time.time() + 6
while time.time() < end:
    try:
        link = link or Link(4, 3)
        saved += link.send([seal(key, public(key), b"USD", 1)])
    except OSError: link = None; time.sleep(0.02)
print(saved)
PY
) || broken "the client failed"
  SAVED+=" $COUNT"
done
[[ $SAVED = *[1-9]* ]] && wrong "five rounds saved$SAVED"
right "five rounds saved none"
