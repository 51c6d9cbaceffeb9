# `fate` said `arrived` of an order that was lost, and then refused

**Found by** a model testing the fixes for recoveries.

**Cause.** The wallet had two verdicts for one `Ref`, and the last that it read won.

**Fix.** Of two verdicts that differ, `fate` takes the later. Until the id is repeated, it still goes by the lost one. That is open.

**Test.** Only the tester's script, which still fails on the open half.

**Cost.** None.
