# A recovered teller read its whole chain, at each takeover and for each question

**Found by** a model testing aged tellers. After `teller recover`, two hosts fenced each other without end, and four calls of `fate` a second took a host to 9.5 GB.

**Causes.** A recovered key looked through its chain for its old list of senders until it stated a new one, which a teller never does.
And a new key has no archives, so each search fell back on a read of the whole chain, each for itself.

**Fix.** A teller does not look for that list. A desk does so once, and leaves the result on a side chain.
The recovery records the replaced key's last archive, and the teller searches that index until it has written its own, which it now begins at once. Searches with no index share one read.

| option for the index | verdict |
| --- | --- |
| Only share the read | The folder then takes every verdict, and answers wait longer as history grows. Kept for a key that `31ef0d4c` recovered. |
| Read the old key's list of archives when needed | The thief can go on writing that list. |
| Copy the archive at the recovery | It grows with history, and would make a forged one permanent. |
| Record the list's last entry at the recovery, and use only its index | Chosen. A page's first value cannot change. A thief can have hidden a verdict beforehand, but could as well have deleted it in the chain. |

**Tests.** `TestARecoveredTellerSearchesTheArchiveThatItHadAtTheRecovery`, `TestTakeoversAfterARecoveryDoNotReadTheChainAgain`.

**Cost.** A recovery makes two more reads and one more write. The active host then reads the chain once, in the background. Until that ends, a host with an empty folder reads it all before it stands by.

**Not changed.** A host that was just fenced still waits 2 to 32 s before it takes over again. To it, operators that take no writes look like a dead host.
