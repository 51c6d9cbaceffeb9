// Package partition is the one writer of a partition's chain.
package partition
