package deskd

import (
	"fmt"
	"testing"
)

// e2e/suspense_test.go settles real entries through a running desk.
func TestAnEmptySuspenseListSettlesNothing(t *testing.T) {
	d := newWorld(t).start()
	if listed := d.ask(200, "GET /v1/suspense", ""); fmt.Sprint(listed) != "map[entries:[]]" {
		t.Errorf("the list is %v", listed)
	}
	for _, body := range []string{`{"id":"0123","to":"balance"}`, `{"id":"0123","to":"balance","amount":5}`, `{"id":"0123","too":"balance"}`, `{}`} {
		d.ask(400, "POST /v1/suspense", body)
	}
}
