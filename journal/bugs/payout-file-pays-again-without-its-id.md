# A payout file with ids paid again without its `--id`

**Found by** a model that tried suspected bugs.

**Cause.** A row's id is the run's name and its cell, and nothing tied a run with no name to the named ones.

**Fix.** A desk keeps the names of its last 256 such runs on a side chain. A run with no name looks for its rows under those, and a named one looks for them under none.
If one was paid there on the same terms, the run pays nothing, and the error names the other run.

Requiring `--id` would break documented files. Leaving the name out of the id would pay every earlier file again. A digest of the file misses a repeat with a row more or less.

**Test.** `TestARowWithItsOwnIDIsNotPaidAgainWhenItsRunLosesOrGainsAName`.

**Cost.** A read, at most one write, and at most about 130,000 lookups for each run. A larger file is sampled evenly, so a small overlap can be missed there.
The names of runs from before this release were stored only as digests. They are learned when such a run is repeated.
