package wire

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
)

// Following is the ID of a Ping by which a client asks to be told of handovers. The reply is all
// of them, as format.Handovers. After a new one they come again with this ID, ahead of any reply
// that the new key has signed. A node of an older version answers it like any Ping.
const Following = Steerable + 1

// Refusal is the answer to a request that has failed Check. A request may carry a proof, and its client may know
// of a handover that this node does not. Another operator may then take it, so it must not be called Invalid.
func Refusal(failure error) *Problem {
	if errors.Is(failure, format.ErrUnknownSigner) {
		return Problemf(NotReady, "%v: the request's proof is false, or this operator has yet to hear of a handover", failure)
	}
	return Problemf(Invalid, "%v", failure)
}
