package wire

import "time"

// How long a node takes to answer, at the most, while it runs.
const (
	DeclineAfter = 700 * time.Millisecond // to find that it has no majority
	DoubtAfter   = 3 * time.Second        // to give up proving an admitted write, or finishing a read
	FetchWait    = 5 * time.Second        // to give up waiting for a note
	AwaitFor     = time.Second            // and at first for one with a ticket, which this replica may have missed
)
