package client

import (
	"noterelay.example/noterelay/internal/outlook"
)

// A Copy is "unchecked" if all an operator's nodes are caught up, and know of no history that they lack.
// Only an operator's own commands, such as 'node ready', have that checked, and then call it "whole".
// Otherwise it is "unknown", "ailing", "partial" or "behind", and the operator counts as one that has lost a disk.
type Copy = outlook.Copy
