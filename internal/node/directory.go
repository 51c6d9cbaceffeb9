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
	text []byte

	mu      sync.Mutex
	present *format.Directory // less the signatures that are known to count no more
	asked   time.Time
}

func (cfg Config) directory() (_ *servedDirectory, err error) {
	d := &servedDirectory{text: cfg.Directory}
	if d.text != nil {
		d.present, err = files.ParseDirectory(d.text)
	}
	return d, err
}

// get returns the text to serve, or nil.
func (d *servedDirectory) get(ctx context.Context, server *serve.Server) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.text == nil || time.Since(d.asked) < askSignersEvery {
		return d.text
	}
	ctx, cancel := context.WithTimeout(ctx, askSignersEvery)
	defer cancel()
	server.AwaitLists()
	// An outage must not take the assets' decimals from the page, so a key counts until a majority says otherwise.
	d.present, _ = d.present.WithoutReplaced(func(desk, signer format.Address) (bool, error) {
		fate, err := serve.Call[*wire.Fate](ctx, server, nil, nil, &wire.Lookup{Mailbox: desk, Note: wire.SignerInUse(signer)})
		return err == nil && fate.Consumed, err
	})
	d.asked = time.Now()
	if signed, needed := d.present.Signers(server.Network); signed < needed {
		server.Log.Warn("the directory is no longer served, since a desk that signed it has replaced its key: have it signed again", "signed", signed, "needed", needed)
		d.text = nil
	}
	return d.text
}
