package wire

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// OtherNetwork is the detail of the Denied that a hello for another network gets.
const OtherNetwork = "this node belongs to another network; check the network file"

// Dismissal returns the last frame of a connection that a node ends. The handovers follow
// the problem, since a caller that has missed one cannot tell why its key or token fails.
func Dismissal(problem *Problem, handovers format.Handovers) []byte {
	frame := Replies{{Body: problem}}
	if len(handovers) > 0 && problem.Reason == Denied && problem.Detail != OtherNetwork {
		frame = append(frame, Reply{Body: &handovers})
	}
	return codec.Encode(&frame)
}

// ReadDismissal reads a node's answer to a hello. The problem is nil if that is a welcome. The handovers are not verified.
func ReadDismissal(frame []byte) (problem *Problem, handovers format.Handovers, err error) {
	var replies Replies
	if err := codec.Decode(frame, &replies); err != nil {
		return nil, nil, err
	}
	for _, reply := range replies {
		switch body := reply.Body.(type) {
		case *Problem:
			problem = body
		case *format.Handovers:
			handovers = *body
		}
	}
	return problem, handovers, nil
}
