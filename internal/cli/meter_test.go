package cli

import (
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
		report := newMeter(&cmd, "Work")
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
