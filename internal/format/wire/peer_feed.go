package wire

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Kind says how far a replica's disk can be trusted. Lower is better.
type Kind uint8

// The kinds of replica. Only a current one votes.
const (
	Current  Kind = iota // has forgotten nothing
	Unproven             // looks whole, but may be old
	Bad                  // empty, damaged or known to be old
)

// A FeedMark is a place in one replica's feed: its chains and accounts, in the order of their last change.
type FeedMark struct {
	Epoch format.Epoch // with the top bit set at the feed's end; a mark that the sender cannot place means the start
	Seq   uint64
}

// Code implements codec.Value.
func (m *FeedMark) Code(c *codec.Coder) {
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Seq)
}

// Changed says that the sender's feed goes on past what the receiver has asked for.
type Changed struct{}

// Code implements codec.Value.
func (*Changed) Code(*codec.Coder) {}

// AskFeed says that the sender has merged the receiver's feed up to a mark, and asks for more.
type AskFeed struct {
	After  FeedMark
	Ticket uint64 // unless 0, from the same operator: if After is of your epoch, freeze and name me your heir
	Nonce  uint64 // unless 0, it tells the answer from those to earlier questions
}

// Code implements codec.Value.
func (m *AskFeed) Code(c *codec.Coder) {
	m.After.Code(c)
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Nonce)
}

// MaxFeedItems is the most chains or accounts in a Feed.
const MaxFeedItems = 128

// Feed is a page of a feed. The last page also gives the replica's kind and lanes.
type Feed struct {
	After    FeedMark // as asked
	Through  FeedMark
	Chains   []Summary
	Accounts []AccountState
	Last     bool
	Kind     Kind              // to the heir, the one that it inherits
	Ticket   uint64            // as asked, once the sender is frozen; to another operator, AgreesToMerge or 0
	Revoked  format.Hash       // on the last page, the digest of the revocations that the sender's node holds
	Lanes    []format.Position // but for those that the receiver has said it reaches
	Drained  []byte            // bit i%8 of byte i/8 says that the sender holds no run of Lanes[i], since all are consumed
	Nonce    uint64            // as asked
	Lineage  Lineage
}

// AgreesToMerge stands in place of a ticket, which is odd, on a last page that covers every copy on the
// sender's operator's nodes. It says that they all consent to a catch-up from too many bad disks.
const AgreesToMerge = 2

// Code implements codec.Value.
func (m *Feed) Code(c *codec.Coder) {
	m.After.Code(c)
	m.Through.Code(c)
	codec.Uint(c, &m.Nonce)
	m.Lineage.Code(c)
	codec.List(c, &m.Chains, MaxFeedItems)
	codec.List(c, &m.Accounts, MaxFeedItems)
	c.Bool(&m.Last)
	codec.Uint(c, &m.Kind)
	codec.Uint(c, &m.Ticket)
	revoked := m.Revoked != format.Hash{}
	c.Bool(&revoked)
	if revoked {
		m.Revoked.Code(c)
	}
	codec.List(c, &m.Lanes, maxLanes)
	c.Bytes(&m.Drained, maxLanes/8+1)
}

// Check checks the chains and the accounts.
func (m *Feed) Check(net *format.Network) error {
	for i := range m.Chains {
		if err := m.Chains[i].Check(net); err != nil {
			return err
		}
	}
	for i := range m.Accounts {
		if err := m.Accounts[i].Check(net); err != nil {
			return err
		}
	}
	return nil
}
