package api

import (
	"noterelay.example/noterelay/client/internal/upgrade"
)

const CarryIDPrefix = upgrade.CarryIDPrefix
