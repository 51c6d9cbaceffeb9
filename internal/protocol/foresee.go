package protocol

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A Foresight lists the keys that a Core will most likely read when it handles some input. Most wallets are in no
// node's memory, so those reads are the loop's largest cost, and other goroutines can make them ahead of it.
type Foresight struct {
	Net       *format.Network
	mailboxes []format.Address
	chains    []format.Address
}

// Add takes the body of a call or of a peer's message, which must have passed wire's Check.
func (f *Foresight) Add(key *format.Address, body codec.Value) {
	switch m := body.(type) {
	case *wire.Append:
		f.addRuns(m.Runs)
	case *wire.Runs:
		f.addRuns(m.Runs)
	case *wire.Send:
		f.addNotes(m.Notes)
	case *wire.Submit:
		f.addNotes(m.Transition.Outputs)
	case *wire.Fetch:
		if key != nil {
			f.addWallet(*key)
		}
	case *wire.Prepare:
		f.chains = append(f.chains, m.Partition)
	case *wire.AskTip:
		f.chains = append(f.chains, m.Partition)
	case *wire.Feed:
		for i := range m.Chains {
			f.chains = append(f.chains, m.Chains[i].Tail.Partition)
		}
	}
}

func (f *Foresight) addRuns(runs []format.Run) {
	for i := range runs {
		f.addWallet(runs[i].Mailbox())
	}
}

func (f *Foresight) addNotes(notes []format.Note) {
	for i := range notes {
		f.addWallet(notes[i].To)
	}
}

func (f *Foresight) addWallet(name format.Address) {
	if last := len(f.mailboxes) - 1; last < 0 || f.mailboxes[last] != name {
		f.mailboxes, f.chains = append(f.mailboxes, name), append(f.chains, name)
	}
}

// Keys yields the keys, table by table. Each is valid only until the next.
func (f *Foresight) Keys(yield func([]byte) bool) {
	var key host.Key
	table := func(t host.Table, names []format.Address) bool {
		for _, name := range names {
			key = t.Key(f.Net.ShardOf(name)).Name(name)
			if !yield(key.Bytes()) {
				return false
			}
		}
		return true
	}
	_ = table(host.TableMailbox, f.mailboxes) && table(host.TableChain, f.chains)
}

// Network returns the node's network. It never changes, so any goroutine may ask.
func (c *Core) Network() *format.Network { return c.h.Net }
