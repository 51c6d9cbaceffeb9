"""slow-link.py NAME writes NAME.toml, a network file whose seeds are proxies on loopback.

They pass all bytes unchanged, but stall at the client's first large request, such as an amendment, until the file NAME.go exists.
The file NAME.held says that they have stalled.
"""
import asyncio, functools, pathlib, re, sys

LARGE, TLS_DATA = 1800, 23
network, held, go = (pathlib.Path(f"{sys.argv[1]}.{end}") for end in ("toml", "held", "go"))

async def copy(reader, writer, holds):
    try:
        while True:
            head = await reader.readexactly(5)
            record = await reader.readexactly(int.from_bytes(head[3:], "big"))
            if holds and head[0] == TLS_DATA and len(record) > LARGE:
                held.touch()
            while held.exists() and not go.exists():
                await asyncio.sleep(0.02)
            writer.write(head + record)
    except (EOFError, OSError):
        writer.close()

async def serve(port, from_client, to_client):
    from_node, to_node = await asyncio.open_connection("127.0.0.1", port)
    await asyncio.gather(copy(from_client, to_node, True), copy(from_node, to_client, False))

async def main():
    text = pathlib.Path("net/network.toml").read_text()
    for port in re.findall(r"seeds = \['127\.0\.0\.1:(\d+)'", text):
        server = await asyncio.start_server(functools.partial(serve, int(port)), "127.0.0.1", 0)
        text = text.replace(f":{port}'", f":{server.sockets[0].getsockname()[1]}'")
    network.write_text(text)
    await asyncio.sleep(600)

asyncio.run(main())
