package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"noterelay.example/noterelay/client/internal/statestore"
)

// A Memory keeps one key's writer's state from one Writer to the next, as a state folder would, until the
// process ends. It suits a program that runs very many wallets. The zero value is empty.
type Memory struct {
	mu    sync.Mutex
	store statestore.Memory
	owner memoryOwner // zero until the first writer
	open  bool
}

type memoryOwner struct {
	network Hash
	key     Address
}

// Copy is like a copy of a state folder. Changes to either do not reach the other.
func (m *Memory) Copy() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	other := &Memory{owner: m.owner}
	m.store.CopyTo(&other.store)
	return other
}

// lend returns the store, which nobody else gets until it is closed.
func (m *Memory) lend(to memoryOwner) (statestore.Store, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.owner != to && m.owner != memoryOwner{}:
		return nil, invalid(errors.New("the Memory holds the state of another key or network"))
	case m.open:
		return nil, fmt.Errorf("another writer has this Memory open: %w", ErrLocked)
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

// openWriterStore opens the state that a writer's options name.
func (c *Client) openWriterStore(ctx context.Context, key Key, options *WriterOptions) (statestore.Store, error) {
	switch {
	case options.Memory == nil:
		return c.openStore(ctx, options.State, key, "writer")
	case options.State != "":
		return nil, invalid(errors.New("give a writer a State or a Memory, and not both"))
	}
	return options.Memory.lend(memoryOwner{c.net.ID, key.Address()})
}
