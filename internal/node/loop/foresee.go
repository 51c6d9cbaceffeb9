package loop

import (
	"runtime"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
)

// spareCores is how many a node needs before it pays to read the store ahead of the loop. With fewer, the CPU is the limit and not the loop.
const spareCores = 4

// foreseeMail has the calling goroutine make the store's slow reads for an envelope.
func (l *Loop) foreseeMail(e *wire.Envelope) {
	if runtime.GOMAXPROCS(0) < spareCores {
		return
	}
	f := protocol.Foresight{Net: l.core.Network()}
	for i := range e.Messages {
		f.Add(nil, e.Messages[i].Body)
	}
	l.disk.Store.Foresee(f.Keys)
}

// foreseeCalls is foreseeMail for clients' calls.
func (l *Loop) foreseeCalls(calls []wire.Call) {
	if runtime.GOMAXPROCS(0) < spareCores {
		return
	}
	f := protocol.Foresight{Net: l.core.Network()}
	for i := range calls {
		f.Add(calls[i].Key, calls[i].Body)
	}
	l.disk.Store.Foresee(f.Keys)
}
