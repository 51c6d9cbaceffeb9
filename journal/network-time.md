# One clock, and periods that end

**The problem.** Each client dated its rows, deadlines, daily limits and recalls by its own clock. The rules tried to outvote wrong clocks: they weighed three parties' times for a recall,
kept the day that a payer had left, and [reordered rows](dating.md). Tests still showed a recall that came at once, a limit used up by another day's payments, and rows in days that were exported already.
With every clock right, a payment that was signed before midnight and saved after the export was in neither day.

## The clock

| Option | Result |
| --- | --- |
| A time in each certificate | It changes every proof, and a writer must date a row before it has one. |
| One node's clock | One wrong operator misdates its clients' books. |
| The client asks three operators | A wallet that pays once would dial three times. |
| **Each node tells the median that it has heard** | Chosen. Nodes exchange envelopes anyway, so it costs about 6 bytes in each. |

Three details came from going through the cases.

- **A node that has just started has heard nobody.** It says 0, and tells the time ahead of its first real reply. Since it serves nobody before a majority has answered, a client that was served knows the time.
  The same message is repeated every 10 s, so clients need no timer.
- **An answer may have waited,** as for a paused process, and would set the clock back. A delay only ever makes a time seem early, so a later time is taken at once, and an earlier one only after 5 s.
- **The first version always lagged,** by an envelope's and an answer's delay. A row could then be dated before a moment that had passed on the same machine.
  So a clock that is within 5 s of the told time (2 s at a node) is preferred. The dates are then exact for right clocks, and at most about 7 s off otherwise.

**The cost.** A wallet that has heard no node, and pays under a drawn id, waits one round trip for the time of its deadline. One that would have signed on its saved head claims first.
Any other call has read something before. The round trip could go if an order named the time that it assumed, and a node declined a wrong one. That was [built later](calls-of-a-visit.md#the-time-of-an-order).

**What it deleted.** A recall's period now begins when the home credits the payment. A limit's day is the network's. The records that earlier releases made of disagreeing clocks are still read, since their periods may be running.
If most operators' clocks are wrong together, dates are wrong too. Nothing outvotes that any more.

## Periods that end

No reader can tell that a transition is still on its way. But a chain has no gaps, so one later transition shows that none is. A period is final once each chain that it rests on has one.

| Option | Result |
| --- | --- |
| Warn, and name the `--after` to use | Tried before. A script cannot see a warning, and the API had none. |
| Only an empty transition after midnight | Periods also end at 17:00, or at a local midnight, and an idle wallet's would never end. |
| **That, and ask whoever runs** | Chosen. A running desk writes an empty transition when it is asked for a period that has passed. A wallet's statement asks its tellers, whose answers are later advices. |

A member ends only the midnights that pass while it runs. Ending the last one at each start would add a transition to most starts, and the desk is asked anyway.
A wallet's own chain counts only if it has paid or taken a deposit there since tellers, or the statement of a wallet that only clears advices would never be final.

Rows that an earlier release misdated cannot be put right, since nothing recorded the true time. The closing rows say so whenever a period has a row whose time is outside it, or lacks one whose time is inside.

## Two places that still had another time

- **A machine that has slept** holds its claim, so a desk signed its first payment with the time at which it fell asleep. With real processes that row was a day early.
  Adding what the wall clock has gained would misdate a row whenever someone sets that clock. So a writer drafts nothing until it has heard the time again.
  An answer that arrived just before the sleep, and is read after it, can still pass for fresh until the next one comes.
- **A wallet's row for money that no advice told of** had the machine's time. By a slow clock, a period from before that money came showed it, and was called final.
