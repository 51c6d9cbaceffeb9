package wire

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
)

// Refusal is the answer to a request that has failed Check. A request may carry a proof, and its client may know
// of a handover that this node does not. Another operator may then take it, so it must not be called Invalid.
func Refusal(failure error) *Problem {
	if errors.Is(failure, format.ErrUnknownSigner) {
		return Problemf(NotReady, "%v: the request's proof is false, or this operator has yet to hear of a handover", failure)
	}
	return Problemf(Invalid, "%v", failure)
}
