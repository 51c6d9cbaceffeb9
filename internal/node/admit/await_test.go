package admit

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
)

func TestTheWaitForAVerdictIsAdmittedWithItsOrder(t *testing.T) {
	if got := PriceOf(&wire.Await{}); got.Class != PriceOf(&wire.Send{}).Class || got.Units != 0 {
		t.Errorf("it is priced as %+v", got)
	}
}
