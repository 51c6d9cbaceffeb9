# A standby teller never answered a close

**Found by** a model testing the clients. The active host died, no wallet traded, and the close waited for ever.

**Cause.** A standby takes over only beside a waiting note, and a call is no note.

**Fix.** The auditor sends a silent teller a message, after 2 s and then more rarely.

**Test.** `TestACloseSendsASilentTellerTheNoteThatWakesItsStandby`.

**Cost.** A message in the teller's mailbox.
