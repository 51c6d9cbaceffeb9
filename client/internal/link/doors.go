package link

import (
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/seal"
)

const (
	savedDoors = "saved doors"
	maxAddress = 1 << 10
)

// A Shelf keeps what a wallet knows of the operators from one of its clients to the next. That is encrypted, and only a hint.
type Shelf interface {
	// LoadDoors returns what was saved last, or nil.
	LoadDoors() []byte
	SaveDoors([]byte)
}

// doors is what a wallet knows of each operator. Any goroutine may use it.
type doors struct {
	mu      sync.Mutex
	shelf   Shelf // or nil
	seats   []seatDoor
	used    uint32 // has a bit for each of the operators that this client has dialled
	changed bool
}

// A seatDoor is the door that the wallet last used at one operator.
type seatDoor struct {
	address string
	door.Known
	lostAt uint64 // Unix milliseconds; 0 if the operator has answered since
}

func (s *seatDoor) Code(c *codec.Coder) {
	c.Text(&s.address, maxAddress)
	s.Known.Code(c)
	codec.Uint(c, &s.lostAt)
}

func codeSeats(seats *[]seatDoor) func(*codec.Coder) {
	return func(c *codec.Coder) { codec.List(c, seats, format.MaxOperators) }
}

// Remember has a wallet's pool begin with what is on the shelf, and leave there what it knows when it closes.
// It does nothing for another key than its holder's, or if it has a shelf already.
func (p *Pool) Remember(key format.Address, shelf Shelf) {
	if p.doors == nil || key != p.access.Holder.Address() {
		return
	}
	for operator, at := range p.doors.load(shelf, p.Network, *p.access.Holder) {
		p.With(func(core *pool.Pool) { core.WasLost(operator, at) })
	}
}

// load returns when each operator was lost, of those that were.
func (d *doors) load(shelf Shelf, net *format.Network, holder format.Key) (lost map[int]time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.shelf != nil {
		return nil
	}
	d.shelf = shelf
	var seats []seatDoor
	if !seal.OpenOwn(net, holder, savedDoors, shelf.LoadDoors(), codeSeats(&seats)) || len(seats) != len(d.seats) {
		return nil
	}
	lost = map[int]time.Time{}
	for operator, seat := range seats {
		if d.used>>operator&1 == 0 {
			d.seats[operator] = seat
		}
		if seat.lostAt != 0 {
			lost[operator] = time.UnixMilli(int64(seat.lostAt))
		}
	}
	return lost
}

// HasPass reports whether the shelf held a pass for the pool's token and key.
func (p *Pool) HasPass() bool {
	if p.doors == nil {
		return false
	}
	name := p.passName()
	p.doors.mu.Lock()
	defer p.doors.mu.Unlock()
	return slices.ContainsFunc(p.doors.seats, func(s seatDoor) bool { return s.HasPass(name) })
}

func (d *doors) save(net *format.Network, holder format.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.shelf != nil && d.changed {
		d.changed = false
		d.shelf.SaveDoors(seal.SealOwn(net, holder, savedDoors, codeSeats(&d.seats)))
	}
}

// order puts the address of the door that the wallet knows first, for its first dial of an operator.
func (d *doors) order(operator int, addresses []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.Index(addresses, d.seats[operator].address); i > 0 && d.used>>operator&1 == 0 {
		addresses[0], addresses[i] = addresses[i], addresses[0]
	}
	d.used |= 1 << operator
}

func (d *doors) at(operator int, address string) door.Known {
	d.mu.Lock()
	defer d.mu.Unlock()
	if seat := &d.seats[operator]; seat.address == address {
		return seat.Known
	}
	return door.Known{}
}

func (d *doors) learn(operator int, address string, known door.Known) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.seats[operator].address, d.seats[operator].Known, d.changed = address, known, true
}

// onLost is a pool.Config's OnLost.
func (d *doors) onLost(operator int, at time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.seats[operator].lostAt, d.changed = uint64(max(at.UnixMilli(), 0)), true
}
