# The real day, after the first tier's fixes

**The question.** [The whole day](real-day-whole.md) gave way at 40,000 payments a second, where a cut run had not. What does the whole day have that the cut run lacked, on the code with the first tier's fixes?
Does each change that follows move that rate? One machine cannot say: the load alone needs over 60 cores. Each run takes 28 machines of 8 cores, which are given back after it.
