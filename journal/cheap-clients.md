# What a wallet's run costs its own machine

A payment with visits cost the load about 2,250 µs and 160 KB of garbage, which limited every test of the peak.

## Where it went

`visits` was cut to 12,000 wallets, 4,500 notes a second and 15 s, with no faults. The load had 14 cores of a shared machine. Two equal runs took 2,310 and 1,970 µs a payment, so trust the shares.

| part | share of the CPU |
| --- | --- |
| TLS, dials, logins and the token's check, which [sealed visits](visits.md) replace | 35% |
| Other signatures: checking receipts and certificates, checking slips, and signing | 7%, 7%, 2% |
| Exchanges for lines | 7% |
| Allocation | 9% |
| Growing stacks | 5 to 6% |
| The scheduler | 4% |

One core takes 18 µs to sign, 52 to check a stranger's signature, 28 with that signer's table, 35 for an exchange and 58 for a new line.
