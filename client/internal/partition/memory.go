package partition

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
)

// openWriterStore opens the state that a writer's options name.
func openWriterStore(ctx context.Context, c *remote.Conn, key format.Key, options *WriterOptions) (statestore.Store, error) {
	switch {
	case options.Memory == nil:
		c.Remember(options.State, key)
		return c.OpenStore(ctx, options.State, key, "writer")
	case options.State != "":
		return nil, api.Invalid(errors.New("give a writer a State or a Memory, and not both"))
	}
	c.Pool.Remember(key.Address(), options.Memory)
	return folder.Lend(options.Memory, folder.MemoryOwner{Network: c.Net.ID, Key: key.Address()})
}
