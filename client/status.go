package client

import (
	"noterelay.example/noterelay/internal/outlook"
)

// A Copy is "whole" if all an operator's nodes are caught up, and have checked that they hold all history.
// Otherwise it is "unknown", "ailing", "partial" or "behind", and the operator counts as one that has lost a disk.
type Copy = outlook.Copy
