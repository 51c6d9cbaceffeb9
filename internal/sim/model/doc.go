// Package model visits every state of a small model of one chain, whose replicas may skip its past.
// It shares no code with the protocol. journal/skipping.md has the argument that it checks.
//
// A request to vote, a certificate and a base may arrive at any time after they were made, or never. A page is read
// from a peer as that is now. The model leaves out epochs, claims, notes, outputs and the archive.
package model
