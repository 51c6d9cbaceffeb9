#!/usr/bin/env bash
# Cause: a row is dated when its transition is signed, and that may commit much later. A period that is exported in between lacks it,
#   with no warning, and so does the next. All clocks are right.
# Trigger: the desk's line hangs over the period's end, and the back office exports from its own machine. CONTROL=1: the line is fine.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/recovery.sh"; . "$CASES/steps/tellers.sh"
# line writes line.toml, a network file whose addresses go through a proxy. Stopping the process $LINE makes that line hang.
line() {
python3 - <<'PY' &
import asyncio, os, re, signal
async def main():
    text = open("net/network.toml").read()
    async def pipe(reader, writer):
        while data := await reader.read(65536):
            writer.write(data)
        writer.close()
    for port in set(re.findall(r"127\.0\.0\.1:(\d+)", text)):
        async def serve(reader, writer, port=port):
            theirs = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(pipe(reader, theirs[1]), pipe(theirs[0], writer), return_exceptions=True)
        server = await asyncio.start_server(serve, "127.0.0.1", 0)
        text = text.replace(f":{port}", f":{server.sockets[0].getsockname()[1]}")
    open("line.toml", "w").write(text)
    await asyncio.Future()
asyncio.run(main())
PY
LINE=$!
soon test -s line.toml || broken "the proxy did not start"
}
expect "two adjoining statements have the payment once, and the second opens as the first closes"
must dev up --dir net --desks 2 --tellers 1 --shards 16
DESK=net/desks/0.key PORT=$(free_port) OTHER=$(address net/desks/1.key)
deposit $DESK 1000
line
NOTERELAY_NETWORK=line.toml run_desk $DESK --listen 127.0.0.1:$PORT --secret secret || broken "the desk did not start"
pay() { curl --noproxy '*' -fsm 2 -H "Authorization: Bearer $(cat secret)" 127.0.0.1:$PORT/v1/payments -d '{"id":"pay-'$1'","to":"'$OTHER'","amount":"'$1'","asset":"USD"}' >/dev/null; }
part() { must statement --key $DESK --state office --json "$@"; paste -d= <(field kind <out) <(field amount <out) | xargs; }
soon pay 1
[ -n "${CONTROL:-}" ] || kill -STOP $LINE
pay 900
MIDNIGHT=$(date -u +%FT%T.%3NZ)
sleep 10
FIRST=$(part --from 1h --to $MIDNIGHT)
kill -CONT $LINE
soon pay 900 || broken "the payment was not saved"
SECOND=$(part --from $MIDNIGHT)
[[ $FIRST$SECOND = *paid=900* ]] && right "[$FIRST] [$SECOND]"
wrong "[$FIRST] [$SECOND]"
