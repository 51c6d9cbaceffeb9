package mailbox

import "testing"

func TestTheIndexFollowsTheNodesMemory(t *testing.T) {
	usual, large := LimitsFor(0), LimitsFor(5<<30)
	if large.IndexBytes != 1<<30 || large.FreshBytes != usual.FreshBytes {
		t.Errorf("5 GiB give %+v, and the default %+v", large, usual)
	}
}
