# Which period a row belongs to, under a wrong clock

A desk's period is a row of its transitions, found by a search that took their times to ascend. One payment under a fast clock made two searches disagree, and 200 rows were in no day.
A day's end must be the same place whenever it is asked for.

| Option | What goes wrong |
| --- | --- |
| The first transition past midnight, or a writer whose dates never go back | After one moment a year ahead, every statement is empty for a year. |
| The last transition before midnight | One slow moment pulls all of today into a day that was exported already. |
| Each row by its own time | A fast row is missing from every closing balance until its date. A desk must read its whole chain. |
| Disbelieve what is later than the reader's clock | The answer changes once that date comes, and a month is exported twice. |
| The operators' clocks | Needs a new field in the protocol, and mends no chain that exists. |
| **The shorter stretch is the wrong one** | Chosen. |

Rows after a drop keep the highest date until they have lasted longer than the stretch ahead of them. (A tie at first went to them, and a tester lost a payroll to one slow payment.) Then all of them move to the time of the row that decided it, and not to their own times.
So a right clock never moves a row into a period that has ended. `internal/clientcore/dating` has the rule, for desks and for wallets' accounts.

A tester then lost a payroll to two slow payments. It was the day's first transition, so the stretch ahead had no length. Now the rows behind must also last four hours, but for two signs of a fast clock:
they resume within an hour of the last row before the jump, or they are over a week behind. To doubt them costs little, since they then only come in a later statement.
It was a day at first. A tester then emptied a whole day's statement with one fast payment in the morning.

## What cannot be fixed

No rule by times alone is right for both a fast and a slow clock. Take the rows Monday 12:00, Tuesday 12:00, Monday 12:05, Monday 12:10. If the second was fast, Monday truly closes after the fourth.
If the last two were slow, it closed after the first. The chains are the same. So a slow clock that shows one of the two signs, or lasts four hours, still moves the rows ahead of it.

A clock that is set back before the day's first row writes a chain that a right clock could have written yesterday. No reader can tell the two apart, so those rows count as yesterday's.
The same goes for a slow stretch that outlasts all that it falls behind. They are in that period when it is exported again.

## What is not fixed

The search applies the rule to 8,192 transitions on each side of the place that it finds. A wrong stretch that is longer can still mislead it. Reading the whole chain would end that, at millions of transitions a day.

A transition that is signed before midnight and commits after yesterday was exported is in neither statement, although every clock is right. A model testing the clients showed that with a line that hung.
The chain is the same as after a timely commit, so no reader can tell. It would take the operators' time of the commit, or an export that fences the writer. An export by number has no such gap.

No rule that reads only the chain can close that gap. Take a payment signed at 23:59, and Monday's export at 00:01. If it commits at 00:00, Monday's export has it, so Tuesday's must not.
If it commits at 00:02, Monday's lacks it, so Tuesday's must have it. On Tuesday night the two chains are the same. These ways round that were weighed, and none was built:

| Option | What goes wrong |
| --- | --- |
| The writer signs a late transition anew | Its bytes may be on the line already, and commit whatever the writer does. |
| The export claims the chain | It stops a running desk. A stopped one sends the same transition under its next claim. |
| The export fails until a later transition exists | A desk that rests over the weekend has no Friday's statement. |
| The folder remembers where each export ended | A second look at Monday moves Tuesday's start, and another machine gives another Tuesday. |

So the command warns when no transition follows a desk's or a teller's period, and names the `--after` with which to go on. A later transition rules a late one out, since the chain is linear.
The API has no place for that warning. A wallet's rows are in its teller's order, which it cannot read, so it gets none either.
