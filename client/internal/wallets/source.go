package wallets

import (
	"time"
)

// RepeatedWithin is how long after a recovery a wallet looks for what that may have lost: an id's record, or every sign of its money.
const RepeatedWithin = 7 * 24 * time.Hour
