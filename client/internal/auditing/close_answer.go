package auditing

import (
	"time"
)

const (
	// callsEvery is how often a running member looks for an auditor's call. While it cannot answer, it slows down to callsAtLeastEvery.
	CallsEvery, CallsAtLeastEvery = time.Second, 16 * time.Second
	// callsPatience keeps one shard's silence from holding up a command that has done its work.
	CallsPatience = 5 * time.Second
	// maxMailboxScan is the backlog past which a member takes it that notes from before the root still wait.
	MaxMailboxScan = 16 << 20
)
