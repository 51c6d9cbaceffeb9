# The manual left a step out of changing an operator's seeds

**Found by** a model that followed the operators' manual to the letter. It moved an operator that has no gossip, and handed out the edited network file. That operator never voted again,
and its status told it to have the other four start their nodes.

**Cause.** A node reads the network file when it starts, like all its settings. The manual did not say so.

**Fix.** The manual has the restarts. The code is unchanged: a file that is read again while it is being edited could cut a healthy node off.

**Test.** None in the project. The tester's script passes with the restarts, and fails without them.

**Cost.** None.
