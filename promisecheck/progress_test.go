package main

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
)

func TestAWaitFailsUnlessEveryStreamSavesANewWrite(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	var p progress
	later := now() + 3600*second
	p.reach(stream{sendsTo, 1}, later)
	p.reach(stream{twinMessages, 2}, idle)
	for _, began := range []moment{0, now()} {
		p.reach(stream{paymentsFrom, 1}, began)
		err := p.await(ended)
		if err == nil || !strings.HasSuffix(err.Error(), "stopped: payments from desk 1") {
			t.Errorf("with a last payment of %v, the wait ended with %v", began, err)
		}
	}
	p.reach(stream{paymentsFrom, 1}, later)
	if err := p.await(ended); err != nil {
		t.Error(err)
	}
}

func TestAnUntimedRecordIsExcusedOnlyTheLengthOfStalls(t *testing.T) {
	stalls := []string{"a stall", "no recovery", "a locked chain", "a long duel", "a slow takeover"}
	for _, d := range doctorings {
		r := honest()
		r.Untimed = true
		d.doctor(r)
		caught := slices.Contains(must(judge(r, io.Discard)), d.check)
		if caught == slices.Contains(stalls, d.what) {
			t.Errorf("%q, on %s: broken is %t", d.check, d.what, caught)
		}
	}
}
