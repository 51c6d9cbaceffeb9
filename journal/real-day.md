# The real day on separate machines

**The question.** On 32 cores, the load's own 17 are full at 7,500 visiting payments a second, before the nodes are. So one machine cannot show
whether the rate grows with the cores, to 40,000 a second on 16 an operator. Nor can it cut the power of one operator, or of one teller's host.

**The plan.** Begin with one machine of 8 cores for each operator, and find the rate that it holds. Then add a second, and run `real-day-short.json`.
