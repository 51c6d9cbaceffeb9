# A thousand nodes at the peak

**The question.** Does `churn` hold 40,000 notes a second on 1,000 nodes, with an ack p99 within 250 ms, now that it has tellers and archives? One machine carries a tenth of that rate, so it cannot say.

**Every note was acknowledged and consumed once, and the goal for time was missed:** the ack p99 was 1.8 to 2.1 s, and the median 120 ms. The checker found no violation in 5.8 million notes.

It is one whole run of `a09ebf1d`, on 20 machines of 8 cores with 50 nodes each, and 6 more for the load. It had all the workload's faults, and no distance between operators.

- **The hosts were crowded.** They withheld 1.3 cores of the median machine, and 5.4 and 3.7 of the worst two. Those two alone held a tenth of the nodes. So the run cannot tell the program's tail from the hosts'.
- **The machines were full.** They had about one core idle. Nodes spent nearly as much in the kernel (2.4 cores of a machine) as in their own code (2.8), and the tunnels took 0.6.
- The p99 of a second was 1.0 to 1.9 s before the first fault. It was worst, at 4 to 10 s, from second 18 to 31, and best, at about 0.3 s, from 84 to 89, while one operator was dead and its machines idle.
