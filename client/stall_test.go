package client_test

import (
	"testing"
	"testing/synctest"
	"time"
)

// slowThenStalled has two operators teach their clients to wait, and then stop saving while they still answer pings.
func slowThenStalled(at time.Duration, operator int, write bool) time.Duration {
	switch {
	case operator >= 2 || !write:
		return usual(write)
	case at < troubleStarts:
		return at / 4
	}
	return time.Minute
}

func TestAPatientClientLeavesStalledOperatorsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := simulate(t, 5, slowThenStalled)
		t.Logf("worst %v, %.1f%% extra attempts", got.worst.Round(ms), 100*got.extra)
		if got.unsaved > 0 {
			t.Errorf("%d notes timed out, though three operators were quick", got.unsaved)
		}
	})
}
