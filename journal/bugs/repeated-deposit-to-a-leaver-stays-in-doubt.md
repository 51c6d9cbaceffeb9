# The repeat of a credited deposit stayed in doubt once its desk had left

**Found by.** A model that tested the money rules on real processes.

**How it showed.** From another state folder, `send` with the same id exited with 4 for ever.

**Cause.** Operators refused every direct note for a closed chain, and a refusal of a repeat proves nothing about the first try.

**Fix.** They take the repeat of a note that the chain has consumed, and give a receipt as for any repeat. That serves both clients, and those of earlier releases.

**Test.** `TestALeavingDeskGetsNoDirectNotesButRepeatsOfThoseItConsumed`.

**Cost.** A direct note for a closed chain costs a look at its spent set.
