package seal

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestOneFalseEnclosureAmongManyLosesOnlyItsOwnMemo(t *testing.T) {
	shop := format.GenerateKey()
	for _, forged := range []int{-1, 3} {
		all := make([]Enclosed, 8)
		for i := range all {
			signer := format.GenerateKey()
			all[i].Payment = slip.Payment{Payer: signer.Address(), Payee: shop.Address()}
			if i == forged {
				signer = format.GenerateKey()
			}
			all[i].Enclosure = try.Value(NewSealer(net, signer).Enclose(all[i].Payment, make([]byte, i)))
		}
		for i, memo := range NewOpener(net, shop).OpenEnclosures(all) {
			if i == forged && memo != nil || i != forged && len(memo) != i {
				t.Errorf("with enclosure %d forged, memo %d is %v", forged, i, memo)
			}
		}
	}
}
