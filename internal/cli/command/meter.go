package command

import (
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

const (
	meterDelay    = 300 * time.Millisecond // quicker work shows nothing
	meterLogEvery = 2 * time.Second
)

// A meter shows long work on standard error: a bar in a terminal, and else a line now and then.
type meter struct {
	cmd   *cobra.Command
	label string

	mu    sync.Mutex
	due   time.Time // zero between pieces of work
	shown bool
	bar   *progressbar.ProgressBar
}

// NewMeter returns the function that reports progress. Work ends when done reaches total.
func NewMeter(cmd *cobra.Command, label string) func(done, total uint64) {
	return (&meter{cmd: cmd, label: label}).report
}

func (m *meter) report(done, total uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if m.due.IsZero() {
		m.due = now.Add(meterDelay)
	}
	if done >= total {
		if m.shown {
			m.show(now, 100)
		}
		m.due, m.shown, m.bar = time.Time{}, false, nil
	} else if now.After(m.due) {
		m.show(now, min(99, int(100*float64(done)/float64(total))))
	}
}

func IsTerminal(stream any) bool {
	if output, ok := stream.(*interruptible); ok {
		stream = output.Writer
	}
	if output, ok := stream.(patientWriter); ok {
		stream = output.Writer
	}
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func (m *meter) show(now time.Time, percent int) {
	m.shown = true
	out := m.cmd.ErrOrStderr()
	if !IsTerminal(out) {
		Progress(m.cmd, "%s: %d%%", m.label, percent)
		m.due = now.Add(meterLogEvery)
		return
	}
	if m.bar == nil {
		m.bar = progressbar.NewOptions(100, progressbar.OptionSetWriter(out), progressbar.OptionSetDescription(m.label),
			progressbar.OptionOnCompletion(func() { Progress(m.cmd, "") }))
	}
	_ = m.bar.Set(percent) // the work matters more than its bar
}
