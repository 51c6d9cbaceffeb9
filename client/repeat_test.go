package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
)

func TestTheWaitBeforeARepeatTriplesUpToAMinute(t *testing.T) {
	for tries, seconds := range map[int]time.Duration{-1: 1, 1: 1, 2: 3, 4: 27, 5: 60, 1000: 60} {
		if wait, least := client.RepeatAfter(tries), seconds*time.Second; wait < least || wait > least*3/2 {
			t.Errorf("after %d tries it is %v", tries, wait)
		}
	}
}
