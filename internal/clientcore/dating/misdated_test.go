package dating

import (
	"testing"
	"time"
)

// Nothing records which of an earlier release's dates were right. These are misjudged, so a statement flags its closing rows.

// The second step was made on a later day, by a right clock.
func TestALongSlowStretchOutweighsTheRowBeforeIt(t *testing.T) {
	for name, times := range map[string][]time.Time{
		"it lasts over four hours": hours(12, 36, 16, 17, 21),
		"it lands beside a row":    hours(12, 36, 13, 14),
		"it is over a week slow":   hours(12, 400, 20, 21),
	} {
		if got := InOrder(times)[1]; !got.Before(hours(24)[0]) {
			t.Errorf("%s: the row is dated %v", name, got)
		}
	}
}

func TestAFastRowOutweighsAShortDayAfterIt(t *testing.T) {
	if got := InOrder(hours(12, 60, 33, 34))[3]; got.Before(hours(48)[0]) {
		t.Errorf("the row is dated %v", got)
	}
}
