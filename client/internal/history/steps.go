package history

import (
	"bytes"
	"maps"
	"math"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A Step is what a recheck needs of one transition, besides its tags.
type Step struct {
	Number         uint64
	Hash           format.Hash
	Consumed, Paid bool
	Live           register.Edits // with its records of returns
	Tagged         bool
}

// The tags are too many to keep in memory, so they are compared step by step.
var FirstTags, PastTags = ledger.TagsKey(0), ledger.TagsKey(math.MaxUint64)

func stepOf(net *format.Network, h *format.Header, change ledger.Change) Step {
	s := Step{h.Number, h.Hash(net), h.SpentHash != format.SpentHash(net, nil), h.PaidHash != format.PaidHash(net, nil), api.EditsOf(change), false}
	s.Tagged = s.Live[ledger.TagsKey(h.Number)] != nil
	maps.DeleteFunc(s.Live, func(key string, _ []byte) bool { return key >= FirstTags && key < PastTags })
	for key, value := range s.Live {
		s.Live[key] = bytes.Clone(value) // or it would keep its whole change in memory
	}
	return s
}
