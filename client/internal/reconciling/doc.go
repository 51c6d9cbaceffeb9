// Package reconciling lets a key pay again after a recovery, by debiting the notes that have outlasted their transitions.
package reconciling
