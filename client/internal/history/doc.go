// Package history reads a chain's past: its changes, its archive, and its balances at a time.
package history
