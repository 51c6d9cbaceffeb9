package api

import (
	"noterelay.example/noterelay/internal/money"
)

// The rules stop at a fact that only the operators have. The writer asks for it outside the loop, and offers the step again.
// A note waits aside meanwhile, and carries the answers that were found for it. So it holds up no other.

// Answers are facts that the operators have given.
type Answers map[money.Need]money.Answer
