package api

import (
	"noterelay.example/noterelay/internal/format/keyed"
)

func IsMisspelt(id string) bool { return keyed.CheckSpelling(id) != nil }
