# Steps that some cases share. Source it after lib.sh.
. "$CASES/steps.sh"
control() { [ "${CONTROL:-}" = 1 ]; }
free_port() { python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])'; }
deposit() { must send --key net/bank.key --to "$(address "$1")" --amount "$2" --asset USD; must receive --key "$1"; }
# put OPERATOR NAME VALUE changes a setting of all that operator's nodes.
put() { sed -i "s|^$2 = .*|$2 = $3|" net/operators/$1/node-*/node.toml; }
# node_of KEY-FILE-OR-ID prints which of an operator's nodes has that shard, of 16. A new network places them alike at all five.
node_of() {
  wire $1 "$(home 0)/data/placement" <<'PY'
name = public(load_key(sys.argv[1])) if os.path.exists(sys.argv[1]) else bytes.fromhex(sys.argv[1])
table = Reader(open(sys.argv[2], "rb").read()[28:])
print([[table.uint() for _ in range(4)] for _ in range(table.uint())][name[0] % 16][2])
PY
}
# recover does steps 2 to 4 of the runbook's "Too many old disks". All nodes must be down.
recover() {
  local node all=
  start 0 1 2 3 4; sleep 3
  for node in net/operators/*/node-*/node.toml; do nr node recover --config $node --timeout 90s >/dev/null 2>&1 & all+=" $!"; done
  wait $all
  ready 0 1 2 3 4 || broken "$FAULTS"
}
# long_history starts a network of three, in which each of 8 shards has a chain with 12 MiB in the archives.
long_history() {
  must dev up --dir net --desks 1 --tellers 0 --operators 3 --shards 8 --hot-window-s 2 --set-up-only
  GOSSIP=127.0.0.1:$(free_port); put 0 gossip "'$GOSSIP'"
  start 0 1 2; ready 0 1 2 || broken "$FAULTS"
  wire <<'PY' || broken "the history could not be written"
from concurrent.futures import ThreadPoolExecutor
def write(shard):
    key, link, previous = next(k for k in iter(Ed25519PrivateKey.generate, 0) if public(k)[0] % 8 == shard), Link(1), bytes(32)
    for number in range(1, 1100): # the store keeps the last 1,024
        change = sized(bytes(32) + os.urandom(262000 if number <= 48 else 1))
        header = public(key) + uint(number) + previous + bytes(65) + uint(number) + digest(b"change", change) + digest(b"spent", b"\0") + digest(b"paid", b"\0")
        previous = digest(b"transition", header)
        assert any(link.call(b"\5\1\0" + header + key.sign(previous) + change + bytes(7), key)[0] == 7 or time.sleep(0.1) for _ in range(100))
list(ThreadPoolExecutor(8).map(write, range(8)))
PY
  for _ in $(seq 90); do [ $(mib archive) -gt 95 -a $(du -sm --exclude BALLAST "$(home 0)/data/store" | cut -f 1) -lt 16 ] && return; sleep 1; done
  broken "the history was not archived"
}
mib() { du -sm "$(home 0)/data/$1" | cut -f 1; }
used() { df --output=pcent "$(home 0)/data" | tail -n 1 | tr -d ' '; }
# disk PERCENT moves operator 0 to a disk that it fills so far. The case must have a mount namespace of its own.
disk() {
  local data=$(home 0)/data size
  stop TERM 0; rm -f $data/store/BALLAST; size=$(($(mib .) * 100 / $1))
  mv $data moved && mkdir $data && mount -t tmpfs -o size=${size}m,mode=700 disk $data && cp -a moved/. $data || broken "the small disk could not be made"
  trap "umount -l '$WORK/$data'; cleanup" EXIT
  start 0
}
# add_node is operators.md § 6, for operator 0. It sets MOVED to the number of shards that the node has taken.
add_node() {
  local admin=127.0.0.1:$(free_port)
  "$NOTERELAY" node add --dir added --key net/operators/0/operator.key --network net/network.toml --join $GOSSIP \
    --listen 127.0.0.1:$(free_port) --gossip 127.0.0.1:$(free_port) --admin $admin 2>added.log &
  sleep 25
  MOVED=$(curl -s --noproxy '*' http://$admin/retire | field shards)
  [ "${MOVED:-0}" -ge 3 ] || broken "the added node drew an index that gives it only ${MOVED:-0} shards"
}
