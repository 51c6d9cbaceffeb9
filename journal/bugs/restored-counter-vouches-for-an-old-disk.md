# A restored durable counter vouched for an old disk

**Found by** a review, and kept as a known bug (`restored-durable-counter-loses-a-saved-payment`). One operator's backup took the counter's folder too. With two operators that had missed a payment, it resumed without it.

**Cause.** The counter's bytes were all that a node looked at, and a backup brings those back.

**Fix.** A durable counter's checksum covers its file's date of birth, which no tool can copy. A restored file counts as a lost counter. A counter of release 0.7 is taken once as it is.

**Test.** `TestACopyOfADurableCounterVouchesForNothing`. The script passes if it restores the folder from a copy, as it did.

**Left.** An image of the volume keeps that date, and so does writing over the old file. The script now does the latter, and still fails.
Nothing on the machine then tells the two pasts apart, and the peers that saw the later one are down. A stamp in the bucket would have to be written before each vote.
The inode's number was not used, since some file systems change it at each mount, and nor was the time of the last change, which a pod's `fsGroup` moves. Either would void good counters unseen.
