# A wide treasury's root took gigabytes to catch up

**Found by** a model that tested the core. An account's shard had no majority for 40 s while 220 desks traded. When it returned, no root came for 45 s and nodes reached 6.6 GB. With 1,024 desks, no client's write succeeded.

**Cause.** A fold read up to 256 headers of every desk that was behind, and each header has a mark for every desk. It asked again after a second, whatever was still queued. It then kept, saved and proposed most
of what it had read, since one busy desk held all the others back. The links counted each such message as 1 KiB.

**Fix.** A fold has a budget of 16 MiB of headers. If the backlog does not fit, it reads only the end of each chain: all the heads together are a consistent cut, and a root needs no header that it passes over.
A node also reads at most twice that for all folds in 250 ms, and then answers with heads alone. The links count these messages by their size. No message has changed.

**Rejected.** Smaller steps from the old cut must each end at a stored certificate, which is up to 64 headers away. And they would still read the whole backlog.

**Test.** `TestAWideAccountsBacklogIsFoldedWithoutReadingIt`.

**Cost.** None for 60 desks, whose folds always fit. A wider account with a large backlog needs one operator that can read all the desks which have paid each other, and its root lags until there is one.
