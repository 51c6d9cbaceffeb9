package client

import (
	"noterelay.example/noterelay/internal/money"
)

// A Due is what a desk owed a wallet under a release without tellers, and is not known to have swept.
type Due = money.Due
