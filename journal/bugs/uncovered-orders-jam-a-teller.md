# Uncovered orders jammed a teller

**Found by** a tester, an hour after [such orders began to wait for their money](an-order-passes-its-wages.md). No release had it.
With 8 MiB of them the teller read no more of its mailbox, so it could not book the credit that they waited for, and stood still for 5 s in every 15.
With a `mailbox_quota` they filled the mailbox, and waited until their deadlines for members' notes that waited for room.

**Cause.** The orders held the room that their money needed, and anyone could send any number, which waited for any time.

**Fix.** The wait is bounded: 1 MiB of orders in all, 128 KiB for a wallet, and the host's timeout. Past a bound, or if no inspection succeeds in that time, the order is judged by what is booked.
A refusal is a committed record and moves no money, so it is always safe.

| option | why not |
| --- | --- |
| Leave the excess in the mailbox | It holds the mailbox's room, and is read again and again. |
| Do not wait for a note that waits for room | Wages behind a backlog are the case that the wait is for. |
| Take the wait out | Wages that are spent at once would be refused again, with no flood. |

**Cost.** A flood of uncovered orders, or money that is over 5 s late, brings the early refusal back. A quota of about 1 MiB or less can still be kept full for 5 s by each order.
Takes that wait for prices have no such bound, since going on would fill them at an old price. They wait only while an operator repairs its copy.

**Test.** `TestOrdersThatWaitForMoneyLeaveRoomForIt`, with a case for each bound.
