package client

import "noterelay.example/noterelay/client/internal/remote"

func init() { remote.ConnOf = func(c any) *remote.Conn { return c.(*Client).conn } }
