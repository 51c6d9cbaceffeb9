package bench

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestALongDrainLogsItsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines []string
		log := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
		r := &run{options: Options{Log: log}}
		err := r.eachWallet(t.Context(), "chains read", 3, func(_ context.Context, i int) error {
			time.Sleep(time.Duration(i)*tellEvery + time.Second)
			return nil
		})
		want := []string{"1 of 3 chains read", "2 of 3 chains read"}
		if err != nil || !slices.Equal(lines, want) {
			t.Errorf("got %q and %v, want %q", lines, err, want)
		}
	})
}
