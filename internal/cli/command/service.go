package command

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	logBacklog  = 4096                  // lines
	logPatience = 50 * time.Millisecond // for one line, so that a log that is read keeps up with what it tells of
)

// AsService keeps the reader of a long-running command's log from ending it or holding it up. It returns that log.
func AsService(cmd *cobra.Command, format func(io.Writer) slog.Handler) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE)
	if output, ok := cmd.ErrOrStderr().(*interruptible); ok && output.Writer == (patientWriter{os.Stderr}) {
		unblockStandardError()
	}
	log := newServiceLog(cmd.ErrOrStderr(), format)
	cmd.SetErr(log)
	return slog.New(format(log))
}

func TextLog(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) }

// A ServiceLog writes in the background. While its reader is too far behind it drops lines, and then says how many.
type ServiceLog struct {
	lines   chan logLine
	waiting atomic.Int64
	dropped atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func newServiceLog(output io.Writer, format func(io.Writer) slog.Handler) *ServiceLog {
	l := &ServiceLog{lines: make(chan logLine, logBacklog)}
	go func() {
		for line := range l.lines {
			_, _ = output.Write(line.text) // there is nowhere to report it
			if l.waiting.Add(-1) == 0 {
				if dropped := l.dropped.Swap(0); dropped > 0 {
					slog.New(format(output)).Warn("the log's reader fell behind, so lines are missing", "lines", dropped)
				}
			}
			close(line.written)
		}
	}()
	return l
}

func (l *ServiceLog) Write(text []byte) (int, error) {
	line, first := logLine{bytes.Clone(text), make(chan struct{})}, l.waiting.Add(1) == 1
	select {
	case l.lines <- line:
		if first {
			awaitWithin(line.written, logPatience)
		}
	default:
		l.dropped.Add(1)
		l.waiting.Add(-1)
	}
	return len(text), nil
}

// Flush gives the reader a last chance at the lines that wait.
func (l *ServiceLog) Flush() {
	for began := time.Now(); l.waiting.Load() > 0 && time.Since(began) < readerPatience; {
		time.Sleep(time.Millisecond)
	}
}

func awaitWithin(done <-chan struct{}, patience time.Duration) {
	select {
	case <-done:
	case <-time.After(patience):
	}
}
