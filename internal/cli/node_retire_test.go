package cli

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
)

func TestASeedCountsOnlyIfItIsKnownToBeAnotherNodeThatStays(t *testing.T) {
	for speaker, counts := range map[*wire.Speaker]bool{nil: false, {Index: 0}: false, {Index: 1, Retires: true}: false, {Index: 1}: true} {
		if err := checkSpeaker(speaker, 0); (err == nil) != counts {
			t.Errorf("%+v: %v", speaker, err)
		}
	}
}

func TestASeedOfAnEarlierReleaseCallsForAnUpgradeAndNoOtherNode(t *testing.T) {
	retires := checkSpeaker(&wire.Speaker{Index: 1, Retires: true}, 0)
	if said := noSeedStays(errors.Join(retires, checkSpeaker(nil, 0))).Error(); !strings.Contains(said, "First upgrade") || strings.Contains(said, addASeed) {
		t.Errorf("with a seed of an earlier release: %s", said)
	}
	if said := noSeedStays(retires).Error(); !strings.Contains(said, addASeed) {
		t.Errorf("with a seed that retires: %s", said)
	}
}
