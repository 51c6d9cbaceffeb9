# A desk's replaced key stopped every close

**Found by** a model trying the suspected faults. One claim by the old key fenced the chain of answers.

**Cause.** The side chains of a close came from the desk's first key, which a recovery keeps.

**Fix.** They come from its present signer, which the operators now name. Chains that follow one another would not do, since the thief can work out each.

**Test.** `TestAReplacedKeyCannotStopAClose`.

**Cost.** Two more questions for each member of a close. A recovered member and its auditor must both run this release.
