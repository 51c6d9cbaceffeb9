# Steps that some cases share. Source it after lib.sh and recovery.sh.
# chains SHARDS BIG writes a chain in each shard, of 1,100 transitions, of which the first BIG have 256 kB.
chains() {
  wire $1 $2 <<'PY' || broken "the history could not be written"
from concurrent.futures import ThreadPoolExecutor
shards, big = map(int, sys.argv[1:])
def write(shard):
    key, link, previous = next(k for k in iter(Ed25519PrivateKey.generate, 0) if public(k)[0] % shards == shard), Link(-1), bytes(32)
    for number in range(1, 1100 + big): # the store keeps the last 1,024
        change = sized(bytes(32) + os.urandom(262000 if number <= big else 1))
        header = public(key) + uint(number) + previous + bytes(65) + uint(number) + digest(b"change", change) + digest(b"spent", b"\0") + digest(b"paid", b"\0")
        previous = digest(b"transition", header)
        assert any(link.call(b"\5\1\0" + header + key.sign(previous) + change + bytes(7), key)[0] == 7 or time.sleep(0.1) for _ in range(100))
list(ThreadPoolExecutor(shards).map(write, range(shards)))
PY
}
