package status

import (
	"testing"
	"time"
)

func TestTheDaysLeftFollowTheLastDay(t *testing.T) {
	var room trend
	now, spare := time.Unix(0, 0), int64(1000*60)
	pass := func(hours int, perMinute int64) (left uint64) {
		for range 60 * hours {
			now, spare = now.Add(time.Minute), spare-perMinute
			left = room.hoursLeft(spareAt{now, spare})
		}
		return left
	}
	if left := pass(1, 1); left != noEnd {
		t.Errorf("one hour gives %d hours", left)
	}
	if left := pass(99, 1); left < 899 || left > 900 {
		t.Errorf("after a tenth of the disk in 100 hours, %d are left", left)
	}
	if left := pass(25, 0); left != noEnd {
		t.Errorf("after a day with no growth, %d hours are left", left)
	}
}
