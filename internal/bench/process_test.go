package bench

import (
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestTheSummaryTellsOfTheLoadsOwnCollectionOnTheClock(t *testing.T) {
	const told = "garbage collector"
	before := time.Now().Add(-time.Hour)
	runtime.GC()
	during, after := Result{ClientGCAt: collectedAt(before)}, Result{ClientGCAt: collectedAt(time.Now().Add(time.Hour))}
	if !strings.Contains(during.Summary(), told) || strings.Contains(after.Summary(), told) {
		t.Errorf("with one: %s\nwithout: %s", during.Summary(), after.Summary())
	}
}
