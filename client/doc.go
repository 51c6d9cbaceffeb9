// Package client sends, receives and audits notes on a noterelay network.
//
// Start with [Load], which returns a [Client]. It dials operators as it needs
// them, turns to another when one goes quiet, and verifies every receipt,
// certificate and root. Then, by role:
//
//   - A sender opens an [Outbox], and calls [Outbox.Send].
//   - A desk or a wallet opens a [Writer]. [Writer.Follow] consumes notes,
//     [Writer.Pay] pays them, and [Writer.Watch] reports what committed. A wallet
//     needs only [Writer.Pay] and [Writer.Collect].
//   - An auditor calls [Client.Root] and [Client.Audit].
//
// Every write ends in one of three ways: [Saved], [Refused] or [InDoubt]. Repeat
// one that is in doubt with the same idempotency key.
package client
