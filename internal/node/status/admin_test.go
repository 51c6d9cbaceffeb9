package status

import (
	"net/http"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/web"
)

func TestTheAdminPortShowsAddressesOnlyToItsOwnMachine(t *testing.T) {
	for from, shown := range map[string]bool{"127.0.0.1:5": true, "[::1]:5": true, "192.0.2.1:5": false, "": false} {
		view := viewFor(&http.Request{RemoteAddr: from}, &web.View{Mailboxes: []web.Mailbox{{Notes: 1234, Address: &format.Address{1}}}})
		if box := view.Mailboxes[0]; (box.Address != nil) != shown || (box.Notes == 1234) != shown {
			t.Errorf("%q is shown %+v", from, box)
		}
	}
}
