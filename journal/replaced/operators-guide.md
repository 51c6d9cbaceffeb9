# The operators' guide and the count of notes

`TestOperatorsGuide` wanted `node status` to name a mailbox straight after a send. A note is counted once it is filed, about 0.3 s later, and the guide says that a mailbox may take a while to appear.
On four cores the commands between them took longer than that. On 32 they did not, and the test failed 12 times of 12. The delay was the same in the previous program.

The test now waits until the mailbox shows, and then runs the guide's command. It still wants exactly one note, and that address.
