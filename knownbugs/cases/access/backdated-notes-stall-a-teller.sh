#!/usr/bin/env bash
# Cause: a sender dates its note, and a node must search the recipient's archive for each old date before it serves the page.
#   internal/protocol/pack/read.go, `search.among`, reads one index page for each date, one after another. Meanwhile `fetch.build` in
#   internal/protocol/read/read.go holds back the fresh notes of that page. The teller waits, and its token is charged.
# Trigger: the archives are in a bucket that answers a read in 30 ms, and a teller has 500,000 notes of history there. A stranger with
#   a wallet's token and no money sends the teller notes with old dates, within its rate. With CONTROL=1 they have today's dates.
# The history is made with a short hot window. The nodes then restart with the default one. The case needs 2 GB of disk.
. "$(dirname "$0")/../lib.sh"
expect "another wallet's payments take under 2 s each"
python3 - 0.03 >port <<'PY' &
import http.server, re, sys, time, urllib.parse
files, delay = {}, float(sys.argv[1])
class Bucket(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    def log_message(self, *_): pass
    def answer(self, status, body=b""):
        self.send_response(status)
        for header in {"Content-Length": len(body), "ETag": '"0"', "Last-Modified": self.date_time_string()}.items(): self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)
    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.headers["X-Amz-Content-Sha256"].startswith("STREAMING"):
            parts, at = [], 0
            while size := int(re.match(b"[0-9a-f]+", body[at:at + 16])[0], 16):
                at = body.index(b"\r\n", at) + 2
                parts.append(body[at:at + size])
                at += size + 2
            body = b"".join(parts)
        if files.setdefault(self.path, body) is not body: return self.answer(412, b"<Error><Code>PreconditionFailed</Code></Error>")
        self.answer(200)
    def do_GET(self):
        path, _, query = self.path.partition("?")
        if query:
            prefix = path + urllib.parse.parse_qs(query)["prefix"][0]
            rows = [f"<Contents><Key>{name[len(path):]}</Key><Size>{len(data)}</Size></Contents>" for name, data in list(files.items()) if name.startswith(prefix)]
            return self.answer(200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode())
        time.sleep(delay)
        if path not in files: return self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        self.answer(206, files[path][first:last + 1])
http.server.ThreadingHTTPServer.request_queue_size = 1024
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket)
print(server.server_port, flush=True)
server.serve_forever()
PY
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test AWS_REGION=test
must dev up --dir net --desks 1 --tellers 1 --shards 16 --hot-window-s 3 --set-up-only
[ -s port ] || broken "the bucket did not start"
for o in 0 1 2 3 4; do sed -i "s|^archive = .*|archive = 'http://127.0.0.1:$(cat port)/operator-$o'|" net/operators/$o/node-0/node.toml; done
must dev up --dir net
desk=$(address net/desks/0.key)
must send --key net/bank.key --to "$desk" --amount 1000 --asset USD
must receive --key net/desks/0.key
must pay --key net/desks/0.key --to "$(new_key wallet.key)" --amount 1000 --asset USD
must token issue --config net/operators/0/node-0/node.toml --out history.token --rate 100000
must token issue --config net/operators/0/node-0/node.toml --out stranger.token --rate 50

NOTES='
TOKEN = base64.urlsafe_b64decode(re.search(r"nrtoken1\.(\S+)", open(sys.argv[1]).read())[1] + "==")
teller = public(load_key("net/tellers/0.key"))
def note(ms):
    body = ms.to_bytes(6, "big") + teller + b"\0" + sized(os.urandom(8))
    return body[:6] + digest(b"note", body)[:26] + body[6:]
def now(): return int(time.time() * 1000)
'
first=$(date +%s%3N)
wire history.token <<PY || broken "the history could not be made"
$NOTES
link, sent, end = Link(0), 0, time.time() + 60
while sent < 500000:
    assert time.time() < end
    sent += 250 * link.send([note(now()) for _ in range(250)])
PY
last=$(date +%s%3N)
must pay --key wallet.key --to "$desk" --amount 100 --asset USD --timeout 50s
for n in 1 2 3 4 5 6 7 8 9 10 11 12; do sleep 1; must pay --key wallet.key --to "$desk" --amount 20 --asset USD; done
must dev down --dir net
sed -i 's/^hot_window_s = .*/hot_window_s = 0/' net/operators/*/node-0/node.toml
must dev up --dir net
must pay --key wallet.key --to "$desk" --amount 100 --asset USD --timeout 30s

wire stranger.token "$first" "$last" "${CONTROL:-}" >result <<PY &
$NOTES
import random
links, sent, began = [Link(operator) for operator in range(5)], 0, time.time()
while not os.path.exists("enough"):
    for link in links:
        sent += 10 * link.send([note(now() if sys.argv[4] == "1" else random.randrange(int(sys.argv[2]), int(sys.argv[3]))) for _ in range(10)])
    time.sleep(0.2)
print(f"the stranger sent {sent / (time.time() - began):.0f} notes a second")
PY
stranger=$!
sleep 5
slow=0 outcomes=
for n in 1 2 3 4 5 6; do
  began=$(date +%s%3N)
  try pay --key wallet.key --to "$desk" --amount $n --asset USD --timeout 5s
  took=$(($(date +%s%3N) - began))
  outcomes+="exit $RC in $took ms, "
  [ "$RC" = 0 ] && [ $took -lt 2000 ] || slow=$((slow + 1))
  sleep 0.5
done
touch enough
wait $stranger
[ $slow -lt 2 ] || wrong "$slow of 6 did not: $outcomes$(cat result)"
right "$outcomes$(cat result)"
