package format

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// A Tenure is one key's time in one seat.
type Tenure struct {
	Key   Address
	Since uint32 // the generation that it began with

	// Lasts is done once the network has learnt that the seat was handed on.
	Lasts context.Context
	end   context.CancelFunc
}

func newTenure(key Address, since uint32) *Tenure {
	t := &Tenure{Key: key, Since: since}
	t.Lasts, t.end = context.WithCancel(context.Background())
	return t
}

// A roster is who has held each seat, as of one generation. It never changes.
type roster struct {
	handovers Handovers
	tenures   [][]*Tenure // by seat, oldest first
	cards     []*Operator // by seat; nil for a founder
}

// seats holds the newest roster that is known.
type seats struct {
	changing sync.Mutex
	newest   atomic.Pointer[roster]
}

func foundSeats(founders []Operator) *seats {
	r := &roster{cards: make([]*Operator, len(founders))}
	for _, founder := range founders {
		r.tenures = append(r.tenures, []*Tenure{newTenure(founder.Key, 0)})
	}
	s := new(seats)
	s.newest.Store(r)
	return s
}

func (r *roster) present(seat int) *Tenure { return r.tenures[seat][len(r.tenures[seat])-1] }

func (r *roster) seatOf(key Address) int {
	return slices.IndexFunc(r.tenures, func(held []*Tenure) bool {
		return slices.ContainsFunc(held, func(t *Tenure) bool { return t.Key == key })
	})
}

// A span is the generations from first to last. It is empty if first is above last.
type span struct{ first, last uint32 }

var always = span{0, math.MaxUint32}

func (s span) within(other span) span {
	return span{max(s.first, other.first), min(s.last, other.last)}
}

// spanOf returns the generations of a seat's nth tenure. The present one has no end.
func (r *roster) spanOf(seat uint8, n int) span {
	held := r.tenures[seat]
	if n == len(held)-1 {
		return span{held[n].Since, always.last}
	}
	return span{held[n].Since, held[n+1].Since - 1}
}

func (r *roster) withCard(seat int, card Operator) *roster {
	next := *r
	next.cards = slices.Clone(r.cards)
	next.cards[seat] = &card
	return &next
}

func (r *roster) after(h Handover) *roster {
	next := r.withCard(int(h.Seat), h.Holder)
	next.handovers = append(slices.Clip(r.handovers), h)
	next.tenures = slices.Clone(r.tenures)
	next.tenures[h.Seat] = append(slices.Clip(r.tenures[h.Seat]), newTenure(h.Holder.Key, h.Generation))
	return next
}

func (n *Network) roster() *roster { return n.seats.newest.Load() }

// Handovers returns all that are known, which the caller must not change.
func (n *Network) Handovers() Handovers { return n.roster().handovers }

// Generation counts the handovers that are known.
func (n *Network) Generation() int { return len(n.Handovers()) }

// Tenure returns the key that holds a seat now.
func (n *Network) Tenure(seat int) *Tenure { return n.roster().present(seat) }

// Tenures returns every key that has held a seat, oldest first. The caller must not change them.
func (n *Network) Tenures(seat int) []*Tenure { return n.roster().tenures[seat] }

// Seat returns the card of the operator that holds a seat now.
func (n *Network) Seat(seat int) Operator {
	if card := n.roster().cards[seat]; card != nil {
		return *card
	}
	return n.Operators[seat]
}

// Seats returns the cards of the operators that hold the seats now.
func (n *Network) Seats() []Operator {
	cards := make([]Operator, len(n.Operators))
	for seat := range cards {
		cards[seat] = n.Seat(seat)
	}
	return cards
}

// OperatorOf returns the number of the seat that this key holds or has held, or -1.
func (n *Network) OperatorOf(key Address) int { return n.roster().seatOf(key) }

// InOffice reports whether a key holds a seat now.
func (n *Network) InOffice(key Address) bool {
	seat := n.OperatorOf(key)
	return seat >= 0 && n.Tenure(seat).Key == key
}

// Readdress replaces the name and the addresses of a seat's present holder, as an edited network file does.
func (n *Network) Readdress(seat int, card Operator) error {
	n.seats.changing.Lock()
	defer n.seats.changing.Unlock()
	r := n.roster()
	if card.Key != r.present(seat).Key {
		return fmt.Errorf("the key of %q is not the one that the handovers give seat %d", card.Name, seat)
	}
	n.seats.newest.Store(r.withCard(seat, card))
	return nil
}

// ErrRivalHandover means that a majority of one generation's keys have broken the rules.
var ErrRivalHandover = errors.New("two different handovers have the same number")

// Adopt verifies handovers, which may come from anyone, and takes on those that are new. It stops at the first that fails.
func (n *Network) Adopt(handovers ...Handover) error {
	n.seats.changing.Lock()
	defer n.seats.changing.Unlock()
	for _, h := range handovers {
		r := n.roster()
		if h.Generation > 0 && int(h.Generation) <= len(r.handovers) {
			if h.ID(n) != r.handovers[h.Generation-1].ID(n) {
				return ErrRivalHandover
			}
			continue
		}
		if err := h.checkDraft(n, r); err != nil {
			return err
		}
		if len(h.Consents) < n.Majority() {
			return fmt.Errorf("a handover needs the signatures of %d other operators, and has %d", n.Majority(), len(h.Consents))
		}
		n.seats.newest.Store(r.after(h))
		r.present(int(h.Seat)).end()
	}
	return nil
}

// AsFounded returns a copy of the network that knows of no handover, and learns by itself.
func (n *Network) AsFounded() *Network {
	founded := *n
	founded.seats = foundSeats(n.Operators)
	return &founded
}

// ErrTokenLapsed is what the holder of a replaced key's token is told. Nothing shows when a token was signed, so all of them lapse.
var ErrTokenLapsed = errors.New("the access token was issued with an operator's key that has been replaced; ask any operator for a new one")

// checkIssuer checks that a seat's present key has signed a token's digest.
func (n *Network) checkIssuer(seat uint8, digest Hash, signature Signature) error {
	if int(seat) < len(n.Operators) {
		tenures := n.roster().tenures[seat]
		switch slices.IndexFunc(tenures, func(t *Tenure) bool { return n.Verify(t.Key, digest, signature) }) {
		case len(tenures) - 1:
			return nil
		case -1:
		default:
			return ErrTokenLapsed
		}
	}
	return errors.New("the access token was not issued by an operator of this network, or only by one that is newer than the network file")
}
