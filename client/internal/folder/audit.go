package folder

import (
	"noterelay.example/noterelay/internal/format"
)

const (
	AuditSpan    = 8 * format.MaxHeaders // a long chain is checked in spans, in parallel
	AuditReaders = 16
)
