package tracing

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
)

func ReturnIn(note *api.Incoming, proved bool) upgrade.Return {
	return upgrade.Return{Note: note.ID, From: note.From, Asset: note.Asset, Amount: note.Amount, Route: note.Route, Bounce: note.Stamp.IsBounce(), Proved: proved}
}

// isTagged reports whether a transition's tags show the payment that a note returns.
func isTagged(net *format.Network, key format.Key, tags []byte, note *api.Incoming) bool {
	return upgrade.IsTagged(net, key, tags, ReturnIn(note, false))
}
