#!/usr/bin/env python3
"""Runs a small visits-surge with each node behind a link that carries only so many packets. See storm.md.

    unshare -n journal/storm.py PROGRAM PACKETS_A_SECOND RATE SURGE

Run it as root, from the repository's top. It needs ip, tc and ss, and a kernel with ifb and htb.
"""
import glob, json, re, subprocess, sys, tempfile, time

SECONDS, SURGE_FROM, SURGE_UNTIL, QUEUE_MS = 30, 6, 14, 40
OVERHEAD = 60000  # bytes that are added to each packet, so that a limit on bytes counts packets


def sh(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def workload(rate, surge):
    w = json.load(open('workloads/visits-surge.json'))
    del w['operator_rtt_ms']  # its delay puts a relay between a node and its sockets
    steps = {0: rate, SURGE_FROM: surge, SURGE_UNTIL: rate}
    w.update(duration_s=SECONDS, desks=8, tellers=3, wallets=6000, shoppers=6000, polls_per_s=rate // 16,
             money=dict(w['money'], payout=20000), rate=[dict(at_s=s, notes_per_s=n) for s, n in steps.items()],
             events=[dict(at_s=1, do='kill', operator=1, for_s=SECONDS - 1),
                     dict(at_s=2, do='pause', operator=3, for_s=SECONDS - 2)])
    return w


def divert(priority, match, link):
    """Packets are queued as they come in, so that their sender does not learn of a drop."""
    sh(f'tc filter add dev lo parent ffff: prio {priority} protocol ip u32 {match} '
       f'action mirred egress redirect dev ifb{link}')


def limit(ports, packets):
    sh('tc qdisc add dev lo ingress')
    for i, port in enumerate(ports):
        sh(f'''set -e; ip link add name ifb{i} type ifb; ip link set ifb{i} up
            tc qdisc add dev ifb{i} root handle 1: htb default 1
            tc class add dev ifb{i} parent 1: classid 1:1 htb rate {packets * OVERHEAD * 8}bit \
                overhead {OVERHEAD} burst 2000000 cburst 2000000 quantum {OVERHEAD}
            tc qdisc add dev ifb{i} parent 1:1 pfifo limit {packets * QUEUE_MS // 1000}''')
        for end in 'sport', 'dport':
            divert(2, f'match ip {end} {port} 0xffff', i)


def follow_peers(ports, known):
    """What a node sends to its peers must pass its own link."""
    listeners = re.findall(r'127.0.0.1:(\d+) .*pid=(\d+)', sh('ss -Htlnp'))
    links = {pid: ports.index(port) for port, pid in listeners if port in ports}
    dials = re.findall(r'127.0.0.1:(\d+) +127.0.0.1:(\d+) .*pid=(\d+)', sh('ss -Htnp state established'))
    for port, to, pid in dials:
        if pid in links and to in ports and port not in known:
            known.add(port)
            match = f'match ip protocol 6 0xff match ip sport {port} 0xffff match ip dport {to} 0xffff'
            divert(1, match, links[pid])


def main(program, packets, rate, surge):
    if sh('ip -o link show up'):
        sys.exit('run this in a network namespace of its own, with unshare -n')
    sh('ip link set lo up')
    with tempfile.TemporaryDirectory(dir='/dev/shm') as folder:
        with open(f'{folder}/w.json', 'w') as file:
            json.dump(workload(int(rate), int(surge)), file)
        with subprocess.Popen([program, 'bench', f'{folder}/w.json', '--dir', f'{folder}/run'],
                              stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
            if not any(line.startswith('Running') for line in bench.stderr):
                sys.exit('the benchmark did not start')
            end, known = time.time() + SECONDS, set()
            network = open(glob.glob(f'{folder}/run/*/network.toml')[0]).read()
            ports = re.findall(r'seeds.*127.0.0.1:(\d+)', network)
            limit(ports, int(packets))
            while time.time() < end:
                follow_peers(ports, known)
                time.sleep(min(3, max(end - time.time(), 0)))
            sh('tc qdisc del dev lo ingress')
            line, log = bench.communicate()
    result = json.loads(line)
    print(log)
    print('second, purchases due, credited, p50, p99')
    for row in result['purchase_series']:
        print(*(row[key] for key in ('at_s', 'notes', 'saved', 'p50', 'p99')))
    print({key: result[key] for key in ('offered', 'acked', 'visits', 'visit_dials', 'violations')})


if __name__ == '__main__':
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    main(*sys.argv[1:])
