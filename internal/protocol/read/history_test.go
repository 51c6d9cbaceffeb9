package read

import (
	"testing"
	"time"
)

func TestPagesGrowOnlyWhileTheArchiveIsQuick(t *testing.T) {
	for each, want := range map[time.Duration]int{0: walkBlocks, walkTime / 10: 10, walkTime: 1, 3 * walkTime: 1} {
		for _, blocks := range []int{1, walkBlocks} {
			for range 5 {
				blocks = blocksAfter(blocks, time.Duration(blocks)*each)
			}
			if blocks != want {
				t.Errorf("at %v a block, pages come to have %d, not %d", each, blocks, want)
			}
		}
	}
}
