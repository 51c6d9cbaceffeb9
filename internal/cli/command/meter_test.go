package command

import (
	"os"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
)

func TestOnlyLongWorkShowsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cmd cobra.Command
		var shown strings.Builder
		cmd.SetErr(&shown)
		report := NewMeter(&cmd, "Work")
		for _, pace := range []time.Duration{time.Millisecond, time.Second} {
			for done := range uint64(5) {
				report(done, 4)
				time.Sleep(pace + time.Millisecond)
			}
		}
		if want := "Work: 25%\nWork: 75%\nWork: 100%\n"; shown.String() != want {
			t.Errorf("got %q", shown.String())
		}
	})
}

func TestATerminalIsRecognisedBehindACommandsOutput(t *testing.T) {
	terminal, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0)
	if err != nil || runtime.GOOS != "linux" {
		t.Skip("there is no terminal to open:", err)
	}
	defer func() { _ = terminal.Close() }()
	if !IsTerminal(InterruptibleBy(t.Context(), terminal)) {
		t.Error("it would get no bar, and no QR code")
	}
}
