package remote

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
)

// A Presence says where a key's long-running writer was last started. Programs on other machines
// read it before they fence that writer. It is only advice, and outlasts a writer that is killed.
// The zero value says that none runs.
type Presence struct {
	Host  string
	State string // the writer's folder
	Since time.Time
}

func (p *Presence) code(c *codec.Coder) {
	c.Text(&p.Host, seal.MaxMemo)
	if p.Host == "" {
		return
	}
	c.Text(&p.State, seal.MaxMemo)
	since := uint64(p.Since.UnixMicro())
	codec.Uint(c, &since)
	p.Since = time.UnixMicro(int64(since))
}

// Presence reads what UpdatePresence last stored for key.
func (c *Conn) Presence(ctx context.Context, key format.Key) (p Presence, err error) {
	_, err = c.ReadSide(ctx, keyed.SideKey(c.Net, key, "presence"), layout.Fields(p.code))
	return p, err
}

// UpdatePresence stores what update makes of key's presence, unless it returns false. Only holders of key can read it.
func (c *Conn) UpdatePresence(ctx context.Context, key format.Key, update func(*Presence) bool) error {
	side := keyed.SideKey(c.Net, key, "presence")
	for {
		var p Presence
		last, err := c.ReadSide(ctx, side, layout.Fields(p.code))
		if err != nil || !update(&p) {
			return err
		}
		won, err := c.AppendControl(ctx, side, last, layout.Fields(p.code))
		if err != nil || won != nil {
			return err
		}
	}
}
