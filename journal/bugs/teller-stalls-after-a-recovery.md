# A running teller stalled for good after a recovery

**Found by** a model testing the operator's tools.

**How it showed.** A recovery lost the teller's last transitions. Its host took no more orders, and logged nothing.

**Cause.** It rejected every page as behind its chain, so it never wrote, and only a write or a claim shows the loss.

**Fix.** A writer whose pages stay behind for a whole timeout claims again. It then stops as astray, and its host sets the folder aside.

**Tests.** `TestAWriterThatOnlyFollowsLearnsThatItsTransitionsAreLost`.

**Cost.** None in ordinary use.
