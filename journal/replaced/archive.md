# A test's fixture changed when the pass came to be spread

`unjudged` in `internal/sim/traps/backdated_test.go` draws backdated notes until one needs the archive, which is when its id falls between two of one block.
It gave up after 4 draws for each old note, which fails for some seeds before the test has begun. The pass's new errand redrew the seeds, and
`TestALateNoteIsConsumedWithoutASecondSearch` met such a one. It now draws up to 256 times. No seed, fault or assertion of its three users has changed.
