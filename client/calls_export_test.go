package client

import "noterelay.example/noterelay/internal/format/codec"

// WatchCalls shows each call of a client that has made none yet, once however many operators are tried.
func (c *Client) WatchCalls(see func(body codec.Value)) { c.conn.Pool.OnCall = see }
