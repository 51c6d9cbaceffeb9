package operator

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
)

func TestASeedCountsOnlyIfItIsKnownToBeAnotherNodeThatStays(t *testing.T) {
	for speaker, counts := range map[*wire.Speaker]bool{{Index: 0}: false, {Index: 1, Retires: true}: false, {Index: 1}: true} {
		if err := checkSpeaker(speaker, 0); (err == nil) != counts {
			t.Errorf("%+v: %v", speaker, err)
		}
	}
}
