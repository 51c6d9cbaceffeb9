package loop

import (
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/host"
)

// BesideAtStart returns what the store knew of the files beside it when it was opened.
func (l *Loop) BesideAtStart() host.Beside { return l.beside }

// EditBeside has the next turn change the record of those files. It never waits. The channel closes once the record is durable.
func (l *Loop) EditBeside(edit func(*host.Beside)) <-chan struct{} {
	saved := make(chan struct{})
	l.Post(func(core *protocol.Core) { core.EditBeside(edit, func() { close(saved) }) })
	return saved
}
