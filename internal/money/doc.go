// Package money holds the rules of the tellers' money model, for tellers, desks and lone keys. It does no I/O,
// and has no clock. docs/internals/tellers.md lists the rules and their records.
//
// A Draft books one transition. Its caller must:
//
//  1. Commit a draft's Edits, Balances and Outputs, and the consuming of its notes, in one transition, or none of them.
//  2. Give it a Register that shows the edits of all earlier transitions, also of those that are not committed yet.
//  3. Leave in the mailbox each note whose verdict is Waits or NoRoom. Such a step has changed nothing.
//  4. Find the Answer to each Need, and offer the note again.
//  5. Seal the Outputs with a seal.Sealer, under Facts.OutputKey.
//  6. Show nothing of a note whose reason is Unreadable. Only an enclosure proves a memo whose payer did not sign the note.
//  7. End a member's draft with RecordFlows, or its books cannot be closed.
//
// Three ideas carry the rules. Members of one treasury believe each other, so what moves between them needs
// no record. What leaves the treasury is added up by payer and payee, and no more than that comes back.
// A treasury's money that can be neither credited nor sent back goes to suspense, and is never dropped.
package money
