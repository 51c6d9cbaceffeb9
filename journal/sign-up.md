# Signing up two million wallets

**Problem.** Tokens came one a command, from the key that votes. They never expired, anyone could use a copy, and only 65,536 could be revoked.

Only the chosen design was built. The others were turned down on paper.

## Where the delegation lives

A list of issuers that nodes spread, as they do revocations, would make tokens shorter. But a node that has lost its disk would refuse good wallets until it had the list.
So each token carries its delegation. That costs a second signature check in a handshake: 57 µs in place of 27 (`BenchmarkToken`), or 2.4% of one core
at 800 handshakes a second. A cache of delegations would save that, and need emptying when a seat changes hands. It was left out.

A limited token begins with a byte that no operator's number has. Plain tokens and the `Hello` keep their bytes.

## What binding means

| option | verdict |
| --- | --- |
| Only the holder's key may be used | Ids' side chains have keys of their own, which by design nobody can link to the holder. They would stop working. |
| Each request carries the holder's credential too | A new request format, and 96 bytes more for each. |
| The connection shows the key once, in its first request | Chosen. The request format and the request path are unchanged, and there is no further round trip. |

The proof is checked as the connection opens, and not in the admission queue, where a later request could overtake it.

## Ids

Rates and revocations go by a token's id. An issuer that chose ids could take a desk's, and use up its rate. So a delegated token's id is a digest of
its issuer and its holder. As a result the issuer needs no log, and a renewal shares its predecessor's rate and revocation.
