# Tests that changed with the fixes of access and of the charts

- `TestNoAlertNamesALabelThatAScrapeCanRename` also allows `namespace` and `pod`. Both are labels of a target, and no metric of ours has either.
- `TestAWriterOffersOthersTheTransitionForWhichFourOperatorsHaveNoRoom` had two operators decline, and now has four.
- The break "a pass that has left a note out ends" is caught by `TestAPassThatHasLeftANoteOutDoesNotEnd`, since a fetch that follows no longer uses that mark.
  Its old test is unchanged, and catches the new break "a follower forgets the notes that it has passed".

Two breaks of how revocations spread went uncaught, since the digest on each envelope now spreads them too. Both took that out as well, which was [put back](checked-again.md).
