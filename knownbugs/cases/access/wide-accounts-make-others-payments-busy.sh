#!/usr/bin/env bash
# Cause: a transition costs its token one unit, however wide its account is, but costs each node work for each of the account's desks.
# Trigger: all five nodes share one core. One ordinary token founds 200 accounts of 1,024 desks, and writes up to 300 empty transitions a second.
#   Meanwhile a desk of the real treasury pays, and its auditor reads the root. CONTROL=1: the accounts have one desk each.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/tellers.sh"
expect "while one customer writes within its token's rate, a desk's payments are saved and its treasury's root is read, with a timeout of 2 s"
must dev up --dir net --desks 1 --tellers 0
NODES=$(for o in 0 1 2 3 4; do pids $o; done) CORE=$(python3 -c 'import os; print(min(os.sched_getaffinity(0)))')
for pid in $NODES; do taskset -apc $CORE $pid >/dev/null; done
ticks() { for pid in $NODES; do cat /proc/$pid/stat; done | awk '{ sum += $14 + $15 } END { print sum }'; }
must token issue --config net/operators/0/node-0/node.toml --out customer.token
shop=$(address net/bank.key)
fund net/desks/0.key 1000
desks=1024
[ "${CONTROL:-0}" = 1 ] && desks=1

before=$(ticks)
wire "$desks" "${RATE:-300}" >customer.out 2>customer.err <<'PY' &
import threading
TOKEN = base64.urlsafe_b64decode(re.search(r"nrtoken1\.(\S+)", open("customer.token").read())[1] + "==")
DESKS, RATE, ACCOUNTS, SECONDS, STRETCH = int(sys.argv[1]), int(sys.argv[2]), 200, 25, 7

CHANGE = sized(b"noterelay/public\1\2" + sized(public(Ed25519PrivateKey.generate()) + b"\0"))  # it names a recovery key

class Chain:
    def __init__(self):
        self.key, self.number, self.previous = Ed25519PrivateKey.generate(), 0, bytes(32)
        self.account = sized(b"mine") + uint(DESKS) + public(self.key) + os.urandom(32 * (DESKS - 1)) + b"\0"
        self.id = digest(b"account", self.account)
    def extend(self, link):
        """Submits the next empty transition once."""
        header = (public(self.key) + uint(self.number + 1) + self.previous + self.id + bytes(32) + sized(bytes(DESKS)) + b"\0"
            + digest(b"change", CHANGE) + digest(b"spent", b"\0") + digest(b"paid", b"\0"))
        hashed, binding = digest(b"transition", header), b"\0" if self.number else b"\1" + self.account
        if link.call(b"\5\1\0" + header + self.key.sign(hashed) + CHANGE + binding + bytes(6), self.key)[0] == STRETCH:
            self.number, self.previous = self.number + 1, hashed

def write(operator, chains, until):
    link = Link(operator, 120)
    while time.time() < until:
        for chain in chains:
            began = time.time()
            chain.extend(link)
            time.sleep(max(0, began + CONNECTIONS / RATE - time.time()))

CONNECTIONS, chains, link = 200, [Chain() for _ in range(ACCOUNTS)], Link(0)
for chain in chains:
    for _ in range(100):
        if chain.number == 0: chain.extend(link)
        if chain.number == 0: time.sleep(0.1)
    if chain.number == 0: sys.exit("a chain could not be begun")
until = time.time() + SECONDS
threads = [threading.Thread(target=write, args=(n % 5, chains[n::CONNECTIONS], until)) for n in range(CONNECTIONS)]
for thread in threads: thread.start()
time.sleep(3)
open("writing", "w").close()
for thread in threads: thread.join()
print(sum(chain.number - 1 for chain in chains) // SECONDS)
PY
customer=$!
until [ -f writing ]; do
  kill -0 $customer 2>/dev/null || broken "the customer failed: $(tail -c 300 customer.err)"
  sleep 0.1
done
repeat() {
  local start=$SECONDS began
  while [ $((SECONDS - start)) -lt 18 ]; do
    began=$(date +%s%3N)
    timeout 60 "$NOTERELAY" "${@:2}" --timeout 2s >/dev/null 2>"$1.err"
    echo "$? $(($(date +%s%3N) - began)) $(head -n 1 "$1.err")" >>"$1"
    sleep 0.2
  done
}
repeat reads root --key net/auditor.key --account net/treasury.toml &
reader=$!
repeat payments pay --key net/desks/0.key --to "$shop" --amount 1 --asset USD
wait $reader
wait $customer || broken "the customer failed: $(tail -c 300 customer.err)"
summary="the customer had $(cat customer.out) transitions a second saved, for $((($(ticks) - before) / 100)) s of the nodes' CPU"
for calls in payments reads; do
  failed=$(awk '$1 != 0' $calls | wc -l)
  [ "$failed" = 0 ] || fault "$failed of $(wc -l <$calls) $calls failed ($(awk '$1 != 0' $calls | head -n 1 | cut -d' ' -f3-))"
  summary+=", the slowest of $(wc -l <$calls) $calls took $(cut -d' ' -f2 $calls | sort -n | tail -n 1) ms"
done
[ -z "$FAULTS" ] || fault "$summary"
verdict "$summary"
