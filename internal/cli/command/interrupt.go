package command

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"
)

// readerPatience is how long a command that was told to stop waits for the reader of its output.
const readerPatience = 2 * time.Second

// StopSignals ask a command to stop.
var StopSignals = []os.Signal{os.Interrupt, syscall.SIGTERM}

var ErrUnread = errors.New("the command was stopped, and nothing was reading its output")

// An interruptible is an output that cannot keep its command from stopping. A write
// to a full pipe cannot be cancelled, so it is left behind, and later writes fail.
type interruptible struct {
	io.Writer
	stopped <-chan struct{}

	mu        sync.Mutex
	abandoned bool
}

func InterruptibleBy(ctx context.Context, output io.Writer) io.Writer {
	return &interruptible{Writer: patientWriter{output}, stopped: ctx.Done()}
}

func (o *interruptible) Write(data []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.abandoned {
		return 0, ErrUnread
	}
	var written int
	var err error
	data, done := bytes.Clone(data), make(chan struct{})
	go func() {
		written, err = o.Writer.Write(data)
		close(done)
	}()
	select {
	case <-done:
		return written, err
	case <-o.stopped:
	}
	select {
	case <-done:
		return written, err
	case <-time.After(readerPatience):
		o.abandoned = true
		return 0, ErrUnread
	}
}

// A patientWriter waits for room in an output that does not block, such as a service's log.
type patientWriter struct{ io.Writer }

func (w patientWriter) Write(text []byte) (int, error) {
	for done := 0; ; time.Sleep(10 * time.Millisecond) {
		written, err := w.Writer.Write(text[done:])
		done += written
		if !errors.Is(err, syscall.EAGAIN) {
			return done, err
		}
	}
}
