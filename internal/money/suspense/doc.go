// Package suspense keeps a member's list of the money that a person must decide about. It has no I/O: its caller lends it a register.
//
//	list.go      the entries, and their summary
//	unplaced.go  the sums that the rules of package money could not place, shown as entries
//	settle.go    takes an entry off the list; estate.go hands entries to an heir
//	books.go     the sums in the register that those edit
package suspense
