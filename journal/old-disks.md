# Three old disks cannot always be told from a power cut

The runbook said that nothing resumes by itself once three operators have restored their disks. That is not so if they also reboot, and no protocol can make it so.

## The argument

Take two histories, with operators A to E.

| | The power cut | The restore |
| --- | --- | --- |
| 1 | D and E go down. | D and E go down. |
| 2 | A, B and C lose power. | A, B and C are imaged. |
| 3 | | A, B and C save a note, and acknowledge it. They must, since they are a majority. |
| 4 | | Their machines are put back to the images. |
| 5 | All five boot. | All five boot. |

At step 5 every disk holds the same bytes in both, and no memory has survived. So the nodes do the same in both. In the first, no disk was lost, and writes must resume by
themselves. So they resume in the second, without the note. Clean stops in place of step 2 change nothing.

Only something that step 3 changes and step 4 does not can tell the two apart:

- **A fourth operator that was up during step 3.** It has seen a later epoch or a later stamp of those disks. Both are kept on its disk.
- **A write counter that survived,** because the machine did not reboot, or because the counter is [durable](reboots.md#a-durable-counter). A counter on the machine's own
  disk would be in the image, so this cannot be the default.
- **The clients.** The sender has a receipt, and an auditor has a root. So `fate` and `audit` find the loss afterwards. The nodes cannot wait for clients, which may be offline for good.
- **The administrators,** who know what they restored.

Stopping after every power cut of three operators, until all five agree, would catch every case. It would also turn the commonest shared fault into an outage that needs five
people, and break the promise that writes resume once a majority is back with its data. They would learn to agree without asking.

## What the nodes do

They stop wherever any of them has evidence. Otherwise they resume, and all five say that they did so on disks that nothing vouches for.
[The bug's file](bugs/three-old-disks-resume-unnoticed.md) has the details.
