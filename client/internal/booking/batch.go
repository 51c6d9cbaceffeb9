package booking

import (
	"errors"
)

var errBatchNeedsDesk = errors.New("only a desk can pay several payments together")
