# A desk that had once held 1,025 assets stopped every close

**Found by** a model trying the suspected faults. It had paid them all back.

**Cause.** An answer could hold 1,024 assets, each with a proof of 8 kB, and a desk can hold 17,408.

**Fix.** An answer holds eight times that. Past 1,024, a spent asset takes a proof of one bit. Leaving such assets out would not do, since what passed between two members must still match.

**Test.** `TestAMemberThatHasHadManyAssetsAnswersAndCannotHideAnOverdraft`.

**Cost.** The auditor sees which assets such a member has spent. A limit remains, at 139,264 assets ever held.
