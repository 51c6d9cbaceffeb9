// Package access keeps what ends tokens: revocations, and the handovers of seats. Both only grow, and both are in
// the store, so whatever shows that a disk has forgotten nothing shows it of them too. Four rules keep a token ended:
//
//  1. A revocation is safe once a majority of the voters of every shard have stored it. (Revoke)
//  2. A replica that does not vote takes a last page of a feed only once its node holds all that the sender held.
//     So a voter has whatever its earlier lives, its source and its peers had confirmed. (Covers)
//  3. A node serves no token until it holds all that a majority of the voters of any one shard hold. (Learn)
//  4. A write needs fresh answers from a majority, and an answer counts only once the node holds all that its sender held.
//     So a node that was cut off admits no write of a token that was revoked meanwhile. (Heed)
//
// The majorities of 1 and 3, or 4, share a voter, whichever shard the node finds, so it needs no more peers than a write does.
// Handovers obey 2 and 3 by themselves, since every link carries them ahead of its mail.
// So does the mark of a recovery, which every envelope carries. This package passes it to idle nodes, confirms it,
// and counts the operators that want it raised.
package access

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Access is a node's part in those rules.
type Access struct {
	*List
	h         *host.Host
	handovers int // in the store

	copies    map[wire.NodeID]*copyOf
	polls     []*poll
	questions uint64
	unsure    bool
	consents  [format.MaxOperators]consent // to a mark
	spreading
}

// Found writes what a first disk holds.
func Found(h *host.Host) { (&Access{h: h}).saveHandovers() }

// Open loads the store into an empty list, and teaches the network the stored handovers.
func Open(h *host.Host, list *List) (*Access, error) {
	a := &Access{List: list, h: h, copies: map[wire.NodeID]*copyOf{}}
	h.Bars, h.OnMark = list.bars, a.spreadSoon
	var handovers format.Handovers
	h.Disk.Load(host.HandoversKey(), &handovers)
	if err := h.Net.Adopt(handovers...); err != nil {
		return nil, fmt.Errorf("the network file contradicts the handovers in the data folder: %w", err)
	}
	a.handovers = len(handovers)
	h.Disk.ScanAll(host.RevocationsKey(), func(_, value []byte) {
		var r Revocation
		host.MustDecode(value, &r)
		list.insert(r)
	})
	a.changed()
	return a, nil
}

// Pending reports whether the network has handovers that the store lacks.
func (a *Access) Pending() bool { return a.h.Net.Generation() > a.handovers }

// Flush saves them, so that no vote leaves before the handovers that the node knew.
func (a *Access) Flush() {
	if a.Pending() {
		a.saveHandovers()
	}
}

func (a *Access) saveHandovers() {
	known := a.h.Net.Handovers()
	a.h.Disk.Save(host.HandoversKey(), &known)
	a.handovers = len(known)
}

// add puts revocations in force at once, whatever the disk does. It returns why it left any out.
func (a *Access) add(revocations []Revocation) (refusal error) {
	before := len(a.entries)
	for _, r := range revocations {
		if a.Has(r.Name) {
			continue
		}
		if err := a.admits(a.h.Net, &r); err == nil {
			a.store(r)
		} else if !errors.Is(refusal, errForged) {
			refusal = err
		}
	}
	if len(a.entries) > before {
		a.changed()
	}
	return refusal
}

func (a *Access) store(r Revocation) {
	name := [32]byte{r.Operator}
	copy(name[1:], r.ID[:])
	a.h.Disk.Insert(host.RevocationsKey().Name(name), &r)
	a.insert(r)
}

func (a *Access) changed() {
	a.h.Revoked = a.digest()
	if a.Grew != nil {
		a.Grew()
	}
	a.spreadSoon()
}
