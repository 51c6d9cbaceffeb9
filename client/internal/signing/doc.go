// Package signing seals a drafted transition's notes, writes its change, and signs it.
package signing
