// Package greedy tests that one ordinary token cannot stop a network of small nodes.
// It needs root, ext4 on loop devices, and the memory controller of cgroups version 1:
//
//	go test ./e2e/greedy -v -timeout 20m -for 10m
package greedy
