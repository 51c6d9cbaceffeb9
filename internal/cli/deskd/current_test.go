package deskd

import (
	"io"
	"net/http"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADeskThatIsCutOffMarksWhatAStandbyMayHaveChanged(t *testing.T) {
	w := newWorld(t)
	d := w.start()
	expectMark := func(want any) {
		for _, route := range []string{"GET /v1/balances", "GET /v1/suspense"} {
			if got := d.ask(200, route, "")["may_be_old"]; got != want {
				t.Errorf("%s: may_be_old is %v, want %v", route, got, want)
			}
		}
	}
	expectMark(nil)
	w.Stop(0, 1, 2)
	expectMark(true)
}

func TestADeskThatIsCutOffCallsNoListWholeAndNoNumberInvalid(t *testing.T) {
	w := newWorld(t)
	d := w.start()
	expect := func(mark string, status int) {
		request := try.Value(http.NewRequest(http.MethodGet, d.URL+"/v1/events?follow=false", nil))
		request.Header.Set("Authorization", "Bearer "+d.Secret)
		response := try.Value(http.DefaultClient.Do(request))
		events := try.Value(io.ReadAll(response.Body))
		try.OK(t, response.Body.Close())
		w.conforms(request, response, events)
		if got := response.Header.Get("May-Be-Old"); got != mark || response.StatusCode != http.StatusOK || len(events) == 0 {
			t.Errorf("got %s with the mark %q, want %q: %s", response.Status, got, mark, events)
		}
		d.ask(status, "GET /v1/events?after=99", "")
		d.ask(status, "PUT /v1/bookmark", `{"number": 99}`)
		d.ask(200, "PUT /v1/bookmark", `{"number": 1}`)
	}
	expect("", 400)
	w.Stop(0, 1, 2)
	expect("true", 503)
}
