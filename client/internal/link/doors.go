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
	"noterelay.example/noterelay/internal/transport"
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
	mu    sync.Mutex
	shelf Shelf // or nil
	memory
	used    uint32 // has a bit for each of the operators that this client has dialled
	changed bool
	open    []*transport.Datagrams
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

// memory is what is saved.
type memory struct {
	seats []seatDoor
	paths paths
	waits [2]uint32 // of the last two visits, in milliseconds. The shorter counts, so that one hiccup slows no failover.
}

func (m *memory) Code(c *codec.Coder) {
	codec.List(c, &m.seats, format.MaxOperators)
	codec.Uint(c, &m.waits[0])
	codec.Uint(c, &m.waits[1])
	m.paths.Code(c)
}

// Remember has a wallet's pool begin with what is on the shelf, and leave there what it knows when it closes.
// It does nothing for another key than its holder's, or if it has a shelf already.
func (p *Pool) Remember(key format.Address, shelf Shelf) {
	if p.doors == nil || key != p.access.Holder.Address() {
		return
	}
	saved := p.doors.load(shelf, p.Network, *p.access.Holder)
	if saved == nil {
		return
	}
	p.With(func(core *pool.Pool) {
		core.Expect(time.Duration(min(saved.waits[0], saved.waits[1])) * time.Millisecond)
		for operator, seat := range saved.seats {
			if seat.lostAt != 0 {
				core.WasLost(operator, time.UnixMilli(int64(seat.lostAt)))
			}
		}
	})
}

// load returns what was on the shelf, or nil.
func (d *doors) load(shelf Shelf, net *format.Network, holder format.Key) *memory {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.shelf != nil {
		return nil
	}
	d.shelf = shelf
	saved := new(memory)
	if !seal.OpenOwn(net, holder, savedDoors, shelf.LoadDoors(), saved.Code) || len(saved.seats) != len(d.seats) {
		return nil
	}
	for operator, seat := range saved.seats {
		if d.used>>operator&1 == 0 {
			d.seats[operator] = seat
		}
	}
	d.waits = saved.waits
	if d.used == 0 {
		d.paths = saved.paths
	}
	return saved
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
		d.shelf.SaveDoors(seal.SealOwn(net, holder, savedDoors, d.Code))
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
	seat := &d.seats[operator]
	seat.address, seat.Known, d.changed = address, known, true
}

func (d *doors) withPaths(use func(*paths)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	use(&d.paths)
	d.changed = true
}

// hold has hangUp end a visit, unless letGo comes first.
func (d *doors) hold(visit *transport.Datagrams) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open = append(d.open, visit)
}

func (d *doors) letGo(visit *transport.Datagrams) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open = slices.DeleteFunc(d.open, func(other *transport.Datagrams) bool { return other == visit })
}

// hangUp ends the visits over UDP before it returns. The process may exit next, and the system would tell no node.
func (d *doors) hangUp() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, visit := range d.open {
		_ = visit.Close()
	}
}

// Lost implements pool.Diary.
func (d *doors) Lost(operator int, at time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.seats[operator].lostAt, d.changed = uint64(max(at.UnixMilli(), 0)), true
}

// Timed implements pool.Diary.
func (d *doors) Timed(took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waits, d.changed = [2]uint32{uint32(took.Milliseconds()), d.waits[0]}, true
}
