package client

import (
	"noterelay.example/noterelay/client/internal/api"
)

var TermsOf = api.Fingerprint
