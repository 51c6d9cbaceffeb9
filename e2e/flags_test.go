package e2e

import "slices"

// orDefaults returns the flags, after those of the defaults that they do not name. The defaults are pairs of a name and a value.
func orDefaults(flags []string, defaults ...string) (all []string) {
	for pair := range slices.Chunk(defaults, 2) {
		if !slices.Contains(flags, pair[0]) {
			all = append(all, pair...)
		}
	}
	return append(all, flags...)
}
