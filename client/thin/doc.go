// Package thin has the wallets, desks and tellers of "noterelay bench --thin". It is no part of the client's API.
//
// They make the calls that real ones make, with notes and transitions of the same sizes, through the library's own
// connections, mailbox reader and chain writer. So they obey the same windows, meet faults in the same way, and
// verify the same proofs. But they seal nothing, keep no books and write to no disk,
// and no real client can read their chains.
//
//	note.go    what a note says in place of its sealed content, and the sizes
//	writer.go  one start of a chain's writer
//	intake.go  reading its mailbox
//	draft.go   its transitions, and what a desk and a teller do with each note
//	wallet.go  orders, collections and polls
package thin
