package books

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
)

// A Link has the side chains over which an auditor and one member close an account's books. Only those two can work them out.
type Link struct {
	Calls, Answers, LastAnswers, Notices format.Key
	// HandedOn has the last answers that an heir keeps. A desk that leaves has a Link for this with its heir in the auditor's place.
	HandedOn format.Key
	// NoticeSecret opens a Notice. So a node can be given the chain to read for its live page, and learn nothing.
	NoticeSecret format.Hash
}

// NewLink is given the key of either of the two. The auditor names the member by its present signer, so that no replaced key can find the chains.
func NewLink(net *format.Network, key format.Key, account format.Hash, auditor, member format.Address) (*Link, error) {
	own, other := key.Signer(), auditor
	if key.Address() == auditor {
		own, other = key, member
	}
	pair, err := PairSecret(net, own, other)
	shared := format.KeyFromSeed(net.Digest("close link", func(c *codec.Coder) {
		pair.Code(c)
		account.Code(c)
		auditor.Code(c)
	}))
	chain := func(name string) format.Key { return keyed.SideKey(net, shared, name) }
	return &Link{chain("calls"), chain("answers"), chain("last answers"), chain("notices"), chain("handed on"), chain("notice secret").Seed()}, err
}
