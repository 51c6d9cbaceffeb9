package chain

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// unspent says that no transition of a chain, up to a committed one, has consumed some notes. That stays true.
type unspent struct {
	Chain   format.Address
	Through uint64
	Notes   []format.NoteID
}

func (m *unspent) Code(c *codec.Coder) {
	m.Chain.Code(c)
	codec.Uint(c, &m.Through)
	codec.List(c, &m.Notes, MaxUnknown)
}

// TellUnspent tells the owner of a chain's term of the old notes on a page, all of which are known not to be consumed.
// It would otherwise search its own archive for them, while the transition that consumes them held up the chain.
func (cs *Chains) TellUnspent(s *host.Replica, name format.Address, page *wire.Page) {
	c := cs.loaded[name] // judging an old note has loaded it
	if c == nil || !cs.h.Others(c.Promise.Operator) || c.Cold.Horizon == 0 {
		return
	}
	var old []format.NoteID
	for i := range page.Runs {
		for _, note := range page.Runs[i].Notes {
			if pack.RankOf(note.ID) < c.Cold.Horizon {
				old = append(old, note.ID)
			}
		}
	}
	for ids := range slices.Chunk(old, MaxUnknown) {
		cs.h.SendUnsynced(cs.h.Home(c.Promise.Operator, s.ID), &wire.Notice{Topic: wire.TopicUnspent, Data: codec.Encode(&unspent{name, page.Number, ids})})
	}
}

// OnUnspent takes what TellUnspent sent. It ignores other notices.
func (cs *Chains) OnUnspent(notice *wire.Notice) {
	var m unspent
	if notice.Topic != wire.TopicUnspent || codec.Decode(notice.Data, &m) != nil {
		return
	}
	for _, id := range m.Notes {
		if known, _ := cs.verdicts.Peek(noteOf{m.Chain, id}); !known.spent && known.through < m.Through {
			cs.verdicts.Add(noteOf{m.Chain, id}, verdict{through: m.Through})
		}
	}
}
