package pause

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkThatIsRepeatedSparinglyTakesATenthOfTheTime(t *testing.T) {
	for took, want := range map[time.Duration]int{0: 100, 100 * time.Millisecond: 2} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2010*time.Millisecond)
			defer cancel()
			count := 0
			Sparingly(ctx, 20*time.Millisecond, func() time.Duration {
				time.Sleep(took)
				count++
				return took
			})
			if count != want {
				t.Errorf("work of %v ran %d times", took, count)
			}
		})
	}
}
