# Single measurements

These figures were each taken once, while their feature was built, on different commits and a busy machine. They show orders of
magnitude. [docs/performance.md](../docs/performance.md) has the current figures.

## A desk and its takeover

On a 32-core AMD EPYC machine that was busy with other work, with five operators on loopback and one disk.

Payments through the API, from callers that each wait for their answer, with the nodes in the same process. One run of
`go test ./internal/cli/deskd -run '^$' -bench Pay -benchtime 4s`:

| callers | payments/s | p50 | p99 |
| --- | --- | --- | --- |
| 1 | 182 | 5.5 ms | 9.4 ms |
| 64 | 5,516 | 11 ms | 22 ms |
| 512 | 20,650 | 23 ms | 49 ms |

A writer spaces its paying transitions 5 ms apart, which is what one caller sees. For more, pay concurrently.

Takeover on a `dev up` network, from starting `desk run` on an empty state folder until a `pay` through it is saved:

| the standby missed | three runs |
| --- | --- |
| under 5 transitions | 67, 76, 82 ms |
| 50,000 transitions of one payment | 409, 475, 511 ms |
| 5,000 transitions of 100 payments | 709, 763, 766 ms |
| nothing, after `desk prepare` read those 500,000 payments | 463 ms (one run) |

At these rates, 2 s covers roughly 200,000 transitions or a million payments. Past that, or far from the operators, use `desk prepare`.

A standby also reads all that is past the bookmark, which `desk prepare` does not shorten. In the Go library, with the nodes in the same process,
a takeover with 1,000 unhandled notes took 46 to 64 ms, with 20,000 it took 360 to 502 ms, and at the limit of 232,000 it took 2.2 to 3.5 s.

Each payment's key takes 64 bytes at every operator, for good.

## A desk's folder

After 400,000 payments with memos of 200 bytes, a folder held 435 bytes for each, and 146 with a limit of 1 MiB.
That is one run of `go test ./client -run '^$' -bench Folder -benchtime 400x`.

## Retail money

One run each, on a shared 32-core machine that was busy with other work.

| | result | command |
| --- | --- | --- |
| Retail payments, with five nodes of 2 cores | 4,000 a second: ack p99 107 ms, settle p99 676 ms | `noterelay bench workloads/retail.json --duration 10s --server-cpus 8-17 --client-cpus 18-31` |
| A standby learns what its desk owes a million wallets | 1.7 s | `go test ./client -run OwesEvery -v -wallets 1000000` |

A wallet's payment is a transition, so it costs the operators about ten times a direct note. [Encoding](../docs/internals/encoding.md#routes) has the bytes.

## Signing wallets up

On one core of a busy AMD EPYC machine, one run of `go test ./internal/cli/operator/issuer ./internal/format -run '^$' -bench 'SignUp|Token$' -cpu 1`:

| work | figure |
| --- | --- |
| The API's handler, with 10,000 addresses a request | 30,000 tokens a second. At that rate, two million take 66 s. |
| A node's check of a token that it has not seen lately | 27 µs for a plain one, and 57 µs for a delegated one |

Showing the key costs no round trip. Its signature is the one that the wallet's first fetch would need.

## One wallet, in a browser and in Go

```console
go test ./e2e -count=1 -run WalletSpeed -v -wallet-scale 100
```

One key pays one desk through five local operators, first from a tab of headless Chromium and then from Go. Both clients seal each note with a
256-byte memo and a drawn id, sync it to their store, send it, and verify its proof. Latency runs from the call to its result. The test then counts the notes in the mailbox.

Figures are the range of two runs. They come from a 32-core AMD EPYC that other work kept at a load average
of about 31, so they are noisy, with Chromium 156. The browser used `ws://`, and Go used TLS.

| load | client | notes/s | p50 | p99 |
| --- | --- | --- | --- | --- |
| 500 sends, one at a time | browser | 58 to 59 | 16 ms | 26 to 33 ms |
| | Go | 218 to 243 | 3.8 to 4.3 ms | 5.8 to 8.1 ms |
| 5,000 sends, 64 at a time | browser | 359 to 398 | 163 to 177 ms | 203 to 252 ms |
| | Go | 5,907 to 6,061 | 10 ms | 18 to 21 ms |
| 300 payments from the balance, one at a time | browser | 37 to 38 | 25 to 26 ms | 52 to 57 ms |
| | Go | 165 to 169 | 5.3 to 5.8 ms | 8.8 to 13 ms |

These measure one client, not the network. A tab signs and verifies in JavaScript on one thread, and its `pay` takes three requests where Go's takes one.

## The checker

A note that is sent, delivered and consumed takes 100 bytes of the record. These figures are for synthetic records of 60 desks, on a 32-core AMD EPYC that was busy with other work. Memory includes the record.

| notes | time to check | peak memory |
| --- | --- | --- |
| 5 million | 5.8 to 8.5 s (3 runs) | 1.2 GB |
| 40 million | 78 s (1 run) | 9.4 GB |

```sh
go test ./internal/bench/check -run '^$' -bench Run -benchtime 1x
```

## 100,000 seeds

Seeds 1 to 100,000 pass at commit `3988a49`. They simulate 164 hours, and took 6 minutes on 16 cores of a busy
AMD EPYC machine. `-coverage` counts every kind of message, refusal and fault, and the test fails if
its seeds miss a notable one. Some counts from the same seeds at `2ea6163`:

| event | times | in seeds |
| --- | ---: | ---: |
| transition committed; beaten by a rival | 2,822,663; 41,232 | 99,986; 22,523 |
| crash | 950,173 | 85,641 |
| power cut; on all nodes at once | 531,039; 42,315 | 56,279; 19,174 |
| wipe; rollback | 89,222; 76,771 | 27,412; 23,797 |
| scripted move; node replaced | 193,002; 34,164 | 26,013; 15,875 |
| work finished with a bare majority | 45,261 | 45,261 |

## A soak and a wipe

Both runs were on a 32-core AMD EPYC virtual machine shared with other tenants.

| command | commit | result |
| --- | --- | --- |
| `noterelay bench workloads/soak.json` | `3988a49` | 30 minutes at 2,000 notes/s on 12 cores, with 612 random faults and 65 spells without a majority. No violation. Of 3,592,104 notes, one was refused and none left in doubt. A returning node voted after a median of 2.3 s, and at worst 123 s, while other faults went on. |
| `noterelay bench workloads/wipe-under-load.json --server-cpus 0-9 --client-cpus 10-31` | `7ba6ae7` | A wiped operator that held 3 million notes voted again after 28 s, at 20,000 notes/s. Every note was acknowledged, with a p99 of 53 ms. The largest node took 927 MiB. |

## A node's disk and memory

The bytes kept for each note, in [the sizing table](../docs/performance.md#what-to-buy), are the size of one node's tables a minute after a restart, over the notes of a `bench` run of `workloads/peak.json` with
`wallet_collect_share` set to 1, so that every note was consumed. There was one run at each rate: 200,000 notes at 1,000 a second, and
600,000 at 40,000 a second, whose wallets collected afterwards. Nothing deletes old transitions.

[`e2e/greedy`](../e2e/greedy) runs five nodes with 1 GiB of disk and 512 MiB of memory each, while one default token asks for every kind of thing.
In ten minutes no node stopped, the largest took 458 MiB, and each of another token's 600 wallets consumed its note within 0.8 s.
