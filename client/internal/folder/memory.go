package folder

import (
	"errors"
	"fmt"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
)

// A Memory keeps one key's writer's state from one Writer to the next, as a state folder would, until the
// process ends. It suits a program that runs very many wallets. The zero value is empty.
type Memory struct {
	mu    sync.Mutex
	store statestore.Memory
	owner MemoryOwner // zero until the first writer
	open  bool
	doors []byte
}

// LoadDoors returns the encrypted cards and passes that the key's last client has left.
func (m *Memory) LoadDoors() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.doors
}

// SaveDoors replaces them.
func (m *Memory) SaveDoors(saved []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.doors = saved
}

type MemoryOwner struct {
	Network format.Hash
	Key     format.Address
}

// Copy is like a copy of a state folder. Changes to either do not reach the other.
func (m *Memory) Copy() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	other := &Memory{owner: m.owner, doors: m.doors}
	m.store.CopyTo(&other.store)
	return other
}

// Lend returns the store, which nobody else gets until it is closed.
func Lend(m *Memory, to MemoryOwner) (statestore.Store, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.owner != to && m.owner != MemoryOwner{}:
		return nil, api.Invalid(errors.New("the Memory holds the state of another key or network"))
	case m.open:
		return nil, fmt.Errorf("another writer has this Memory open: %w", statestore.ErrLocked)
	}
	m.owner, m.open = to, true
	return lentMemory{&m.store, m}, nil
}

type lentMemory struct {
	statestore.Store
	from *Memory
}

func (l lentMemory) Close() error {
	l.from.mu.Lock()
	defer l.from.mu.Unlock()
	l.from.open = false
	return nil
}
