package heap

import (
	"fmt"
	"os"
	"testing"
	"time"
)

func residentMiB(t *testing.T) int {
	var size, pages int
	text, err := os.ReadFile("/proc/self/statm")
	if err == nil {
		_, err = fmt.Sscan(string(text), &size, &pages)
	}
	if err != nil {
		t.Fatal(err)
	}
	return pages * os.Getpagesize() / mib
}

func TestTouchedMemoryIsHandedBack(t *testing.T) {
	r := reserve(512 * mib)
	idle := residentMiB(t)
	r.touch(128*mib, time.Minute)
	busy := residentMiB(t)
	r.release()
	if after := residentMiB(t); busy < idle+100 || after > busy-80 {
		t.Errorf("the process held %d MiB, then %d once touched, and %d once released", idle, busy, after)
	}
}
