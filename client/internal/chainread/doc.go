// Package chainread reads into a state folder what a key's chain holds and the folder lacks: other writers' ids and records, and what an
// archive has replaced.
package chainread
