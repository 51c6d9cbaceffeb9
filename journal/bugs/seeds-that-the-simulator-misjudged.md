# Four seeds that failed through no fault of the nodes

**Found by** a model that ran the simulator's seeds above 10,000. None lost or doubled a note.

| seed | how it showed | cause | done |
| --- | --- | --- | --- |
| 23280 | "No majority", from a node that was connected to one | The simulator gave a node placement's news in the middle of a turn of 0.9 s, and moved its clock each time. So timers fired with the mail unread, and none was late. A real node takes such news between turns, and sees that it was held up. | The clock stands while a turn is under way. |
| 14534 | No progress with a bare majority | Two of its three operators had a sibling's claim in memory, behind a stalled disk. A claim costs the holder its vote until three peers answer. The swarm leaves such operators out of a bare majority, but saw only durable claims. | It sees the others too. |
| 19207 | No progress after repair, if disks may be lost while another operator replaces a node | Operator 3's empty replica had leapt, and lost power before it had caught up. Operators 0 and 1 then lost their disks. The old holder of operator 3 has all the data, but nothing proves that the leapt one never voted. That is three lost disks, which wait for the administrators. | Nothing. To go on could lose a note, so the swarm rightly counts such a takeover as a lost disk. |
| 71707 | No progress with a bare majority | A node had the order to replace its dead sibling, and waited for both peers to answer. The swarm picked its operator for a bare majority, started the sibling, and cut one peer off. The node claimed 29 ms later, on that peer's last answer, and one voter of three was left. No node could know of the cut so soon. A real planner wakes when a sibling returns, but the model's slept for 40 ms. | Such a node plans at once when the swarm repairs its operator. The seed keeps its bare majority (`TestAnOrderToReplaceLapsesWhenTheHolderReturns`). |

**Wrong guess.** Seed 23280 looked like [an earlier bug](a-long-turn-says-no-majority.md). The stack of the call that gave the answer showed that it came from outside any turn.
