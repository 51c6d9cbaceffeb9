// Package stored tests that this program still opens the network in
// testdata/format1, which format version 1 wrote. It has only tests.
package stored
