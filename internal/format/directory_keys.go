package format

import (
	"cmp"
	"maps"
	"sync"
)

func (d *Directory) countersign(net *Network, key Key) {
	if d.Countersignatures == nil {
		d.Countersignatures = map[Address]*Countersignature{}
	}
	delete(d.Countersignatures, key.Address())
	if signature := Countersign(net, key, d.Digest(net)); signature != nil {
		d.Countersignatures[key.Address()] = signature
	}
}

// WithoutReplaced returns the directory without the signatures of keys that have been replaced, of which a thief may hold one.
// It puts all its questions at once. A signature whose question fails stays, and the error says so.
func (d *Directory) WithoutReplaced(replaced func(desk, signer Address) (bool, error)) (*Directory, error) {
	present := *d
	present.Signatures = maps.Clone(d.Signatures)
	founders := d.Account.Desks()
	gone, failures := make([]bool, len(founders)), make([]error, len(founders))
	var questions sync.WaitGroup
	for i, desk := range founders {
		if _, signed := d.Signatures[desk]; signed {
			questions.Go(func() { gone[i], failures[i] = replaced(desk, d.Countersignatures[desk].By()) })
		}
	}
	questions.Wait()
	for i, desk := range founders {
		if gone[i] {
			delete(present.Signatures, desk)
		}
	}
	return &present, cmp.Or(failures...)
}
