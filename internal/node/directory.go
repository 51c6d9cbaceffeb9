package node

import (
	"context"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/serve"
)

const askSignersEvery = 2 * time.Second // at most, and for at most as long

// A servedDirectory is the directory, for as long as enough of its signers' keys have not been replaced. Wallets rely on the node for that.
type servedDirectory struct {
	server *serve.Server
	text   []byte

	mu      sync.Mutex
	present *format.Directory // less the signatures that are known to count no more
	asked   time.Time
}

// directory returns the function that gives the text to serve, or nil.
func (cfg Config) directory(ctx context.Context, server *serve.Server) (func() []byte, error) {
	if cfg.Directory == nil {
		return func() []byte { return nil }, nil
	}
	parsed, err := files.ParseDirectory(cfg.Directory)
	d := &servedDirectory{server: server, text: cfg.Directory, present: parsed}
	return func() []byte { return d.get(ctx) }, err
}

func (d *servedDirectory) get(ctx context.Context) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.text == nil || time.Since(d.asked) < askSignersEvery {
		return d.text
	}
	ctx, cancel := context.WithTimeout(ctx, askSignersEvery)
	defer cancel()
	d.server.AwaitLists()
	// An outage must not take the assets' decimals from the page, so a key counts until a majority says otherwise.
	d.present, _ = d.present.WithoutReplaced(func(desk, signer format.Address) (bool, error) {
		fate, err := serve.Call[*wire.Fate](ctx, d.server, nil, nil, &wire.Lookup{Mailbox: desk, Note: wire.SignerInUse(signer)})
		return err == nil && fate.Consumed, err
	})
	d.asked = time.Now()
	if signed, needed := d.present.Signers(d.server.Network); signed < needed {
		d.server.Log.Warn("the directory is no longer served, since a desk that signed it has replaced its key: have it signed again", "signed", signed, "needed", needed)
		d.text = nil
	}
	return d.text
}
