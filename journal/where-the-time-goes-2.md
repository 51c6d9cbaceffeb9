# Where the time goes, again

**The question.** [The first table](where-the-time-goes.md) found 10,000 to 15,000 real payments a second with two operators lost, and an overload that never ended. Since then visits are sealed, notes are pushed, returns are cheaper, a node runs a loop for every three cores, and orders are admitted at their teller's pace.
What rate do real visiting wallets get now with two operators lost? Does an overload end with its cause? And what binds next? One machine cannot say, since the load alone needs over 100 cores.
