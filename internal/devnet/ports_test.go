package devnet

import "testing"

func TestPortsStayBelowTheEphemeralRange(t *testing.T) {
	for name, c := range map[string]struct {
		ephemeral []int
		last      uint64
	}{
		"unknown":        {nil, 32767},
		"Linux's own":    {[]int{32768, 60999}, 32767},
		"higher":         {[]int{49152, 65535}, 32767},
		"widened":        {[]int{16384, 65535}, 16383},
		"leaves no room": {[]int{1024, 65535}, 32767},
	} {
		if last := firstPort + portsBelow(c.ephemeral) - 1; last != c.last {
			t.Errorf("%s: the last port is %d, want %d", name, last, c.last)
		}
	}
}

func TestNoPortIsOneThatBrowsersRefuse(t *testing.T) {
	count := portsBelow(nil)
	for last := range count {
		if port := firstPort + following(last, count); port == 10080 { // the Fetch standard's only bad port in the range
			t.Errorf("a node could serve its pages at port %d", port)
		}
	}
}
