package deskd

import "testing"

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
