// Package remote asks the operators, and verifies their answers. It keeps nothing on disk.
package remote
