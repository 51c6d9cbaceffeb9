package booking

import (
	"strings"

	"noterelay.example/noterelay/client/internal/api"
)

// A refund is a payment with such an id and memo. So it is still one after a crash.
const RefundIDPrefix, RefundMemoPrefix = "nrrefund.", "Refund of "

// refunds returns the reference of the sale that a payment refunds, or "".
func refunds(out *api.Outgoing) string {
	if !strings.HasPrefix(out.ID, RefundIDPrefix) {
		return ""
	}
	return strings.TrimPrefix(string(out.Memo), RefundMemoPrefix)
}
