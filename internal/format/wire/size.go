package wire

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// SizeOf is about the size of a request, a reply or a peer's message, and never far below it. It costs far less than encoding.
func SizeOf(body codec.Value) (bytes int) {
	switch m := body.(type) {
	case *Page:
		bytes = sizeOfRuns(m.Runs)
	case *KeptPage:
		for _, part := range m.Parts {
			bytes += format.SizeOf(part.Notes)
		}
	case *History:
		for _, change := range m.Changes {
			bytes += len(change)
		}
		bytes += SizeOf(&m.Stretch)
	case *format.Stretch:
		for i := range m.Headers {
			bytes += 256 + 4*len(m.Headers[i].Marks)
		}
	case *Headers:
		return SizeOf(&m.Stretch)
	case *Propose:
		return SizeOf(&m.AccountState)
	case *AccountState:
		bytes = m.Account.Size()
		for i := range m.Cut {
			bytes += SizeOf(&m.Cut[i])
		}
		if m.Published != nil {
			bytes += SizeOf(m.Published)
		}
	case *format.Root:
		bytes = 128 * len(m.Leaves)
	case *Receipts:
		bytes = 448 * len(m.Notes)
	case *Problem:
		bytes = 32 * len(m.Notes)
	case *Send:
		bytes = format.SizeOf(m.Notes)
	case *Submit:
		bytes = m.Transition.Size() + 10*len(m.Transition.Marks)
	case *Close:
		bytes = m.Account.Size()
	case *ReadRoot:
		bytes = 32 * (len(m.Account.Partitions) + len(m.Account.Auditors))
	case *Forward:
		return SizeOf(m.Body)
	case *Answer:
		return SizeOf(m.Body)
	case *Append:
		bytes = sizeOfRuns(m.Runs)
	case *Runs:
		bytes = sizeOfRuns(m.Runs)
	case *Accept:
		bytes = sizeOfTransitions(m.Entries)
	case *ChainState:
		bytes = sizeOfTransitions(m.Entries) + sizeOfTransitions(m.Uncommitted) + m.Base.Size()
	case *Past:
		bytes = sizeOfTransitions(m.Entries) + len(m.Refs)
	}
	return bytes + 1024
}

func sizeOfRuns(runs []format.Run) (bytes int) {
	for i := range runs {
		bytes += runs[i].Size()
	}
	return bytes
}

func sizeOfTransitions(transitions []*format.Transition) (bytes int) {
	for _, t := range transitions {
		bytes += t.Size()
	}
	return bytes
}
