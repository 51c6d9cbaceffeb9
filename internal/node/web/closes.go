package web

import (
	"encoding/base64"
	"net/http"
	"strings"

	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
)

// Each auditor leaves the notice of its last close for each member, encrypted, on a side chain.
// The page has the node read those chains, and keeps the secrets that open the notices to itself.

const (
	closesHeader = "Noterelay-Closes"
	// maxNotices keeps a link short, and a view cheap.
	maxNotices = 8
	// auditorLetters of each auditor's address are in a link, so that the page can tell when it lacks one.
	auditorLetters = 14
)

// ShowCloses has the pass's links show the last close of the account's first auditors. It returns p.
func (p *Pass) ShowCloses(net *format.Network, key format.Key, account *format.Account) *Pass {
	for _, auditor := range account.Auditors {
		link, err := books.NewLink(net, key, account.ID(net), auditor, key.Address())
		if seed := link.Notices.Seed(); err == nil && len(p.closes) < maxNotices {
			encode := base64.RawURLEncoding.EncodeToString
			p.closes = append(p.closes, encode(seed[:])+"."+encode(link.NoticeSecret[:])+"."+auditor.String()[:auditorLetters])
		}
	}
	return p
}

// NoticeChains returns the keys of the side chains that a request asks to have read.
func NoticeChains(r *http.Request) (chains []format.Key) {
	for text := range strings.SplitSeq(r.Header.Get(closesHeader), ",") {
		seed, err := base64.RawURLEncoding.DecodeString(text)
		if err != nil || len(seed) != len(format.Hash{}) || len(chains) == maxNotices {
			break
		}
		chains = append(chains, format.KeyFromSeed(format.Hash(seed)))
	}
	return chains
}
