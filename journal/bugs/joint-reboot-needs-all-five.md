# After a joint reboot or power cut, writes wait for all five

**Found by** a model that read the project's records. All five lose power, four return, and writes stay stopped though a majority is up.

**Cause.** A reboot erases the write counter, so none of the four can show that its disk is not an old copy.

**This stall stays, since its cure loses data.** Let A, B and E save a note while C and D are down. A and B are put back to images from before, and E stays down.
The four that are up have the same disks as after a plain power cut, and hear the same. If they resume after the power cut, they lose that note here, where only two operators lost data.

**What else was considered.**

| idea | why not |
| --- | --- |
| Resume if each of the four disks shows that it heard the other three just before it stopped | So do images that were taken in the moment in which C and D went down. That is rare, but it is a chance of loss. |
| A durable counter by default | It would be on the machine's own disk, and so in the image. |
| Marks for a clean stop of all five | Then three that restart without a reboot cannot resume. [A stop must choose](../reboots.md#when-all-five-stop-together). |

**What users can do.** With [durable counters](../../docs/runbook.md#a-durable-counter) on volumes of their own, any three resume after any stop.

**Tests.** `stalls/joint-reboot-needs-all-five.sh` in knownbugs shows the stall, and `TestImagesOfAStopOfAllVouchForNothing` the loss that it prevents.
