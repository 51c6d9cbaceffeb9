package loop

import (
	"runtime"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// spareCores is how many a node needs before it pays to read the store ahead of the loop. With fewer, the CPU is the limit and not the loop.
const spareCores = 4

// foreseeFrom is the share of its time from which a loop is helped. A read that is made ahead costs the node more.
const foreseeFrom = 0.7

// foresee has the calling goroutine make the store's slow reads.
func (l *Loop) foresee(read func(*host.Foresight)) {
	if l.Share() >= foreseeFrom && runtime.GOMAXPROCS(0) >= spareCores {
		l.Disk.Store.Foresee(func(r kv.Reader) { read(&host.Foresight{Net: l.core.Network(), Reader: r}) })
	}
}

func (l *Loop) foreseeMail(e *wire.Envelope) {
	l.foresee(func(f *host.Foresight) {
		for i := range e.Messages {
			l.core.Foresee(f, nil, e.Messages[i].Body)
		}
	})
}

func (l *Loop) foreseeCalls(calls []wire.Call) {
	l.foresee(func(f *host.Foresight) {
		for i := range calls {
			l.core.Foresee(f, calls[i].Key, calls[i].Body)
		}
	})
}
