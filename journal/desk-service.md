# A desk as a service

**Problem.** A user who ran 60 desks could not pay two legs of a trade together, could not ask what became of an id without paying it,
saw a desk's folder grow for ever, and could not let systemd restart a desk, since it would fence its standby.

Only the chosen designs were built. The others were turned down on paper.

## Batches

| option | verdict |
| --- | --- |
| An id for each payment, and a group that ties them | A repeat may overlap a group in part, and every rule about doubt and refusal needs a second form. |
| One payment with several outputs, to the state machine | Chosen. Queueing, refusal and takeover are unchanged. The machine only learned that a full mailbox of any recipient postpones it. |

No stored format needed a new version. A batch is a row of an event's payments with one id. In the chain, its first payout has the key of a lone payment,
so a writer that knows no batches answers "reused" and pays nothing. A batch is tried on a draft that lies over the real one, so an overdraft
in its last payment undoes nothing. Wallets are left out: 256 payments through 60 desks would fit no transition.

## Restarts

A status of its own for a fenced desk is not enough. A desk that crashed, or whose machine was off, never hears that it was fenced, and fences the standby as it starts.
Reading the desk's presence at the start is not enough either: a standby announces itself only after its takeover, which can take seconds.
So `--yield` does both, and `desk promote` writes the presence before the standby starts. If the two still race, one fences the other, which exits with 5 and stays down.

## The folder

Events have no time of their own, and a count of transitions says little about bytes, so the limit is a size. It is off by default, because the events are the only statement.
Ids stay: without them, every new id would need a read of the whole chain. So the limit cut a folder from 435 to 146 bytes a payment (`BenchmarkFolder`), and did not make it flat.
