package operator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAQuestionIsAskedAnewOnlyAfterItsComparisonHasRested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuestion()
		first := q.since()
		for range 10 {
			time.Sleep(answerLasts - time.Second)
			if !q.since().Equal(first) {
				t.Fatal("a comparison that was getting on has expired")
			}
			q.note(true)
		}
		time.Sleep(answerLasts)
		q.note(false)
		if !q.since().Equal(time.Now()) {
			t.Fatal("an old comparison still counts")
		}
	})
}

func TestACheckThatBeginsAfterALongWaitMayStillTakeMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuestion()
		time.Sleep(2 * longestComparison) // as while the node catches up
		asked := q.since()
		for range 4 {
			time.Sleep(answerLasts - time.Second)
			if !q.since().Equal(asked) {
				t.Fatal("a check that was getting on has expired")
			}
			q.note(true)
		}
	})
}

func TestComparisonsThatKeepBeginningAgainEndTheWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := newQuestion(), time.Now()
		for ; q.idle() <= steadyPatience; time.Sleep(time.Second) {
			q.since()
			q.note(true)
			if time.Since(began) > time.Hour {
				t.Fatal("the guard still waits")
			}
		}
	})
}
