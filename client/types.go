package client

import (
	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

type (
	// A Network is a fixed number of operators. It learns of their handovers and remembers verified signatures, so a process should share one.
	Network = format.Network
	// An Operator is one organisation's name, key and seed addresses.
	Operator = format.Operator
	// A Token lets its bearer use the network.
	Token = format.Token
	// A Key is the secret behind an Address.
	Key = format.Key
	// An Address names a partition or an auditor. Its text form has a checksum.
	Address = format.Address
	// A Hash is a SHA-256 digest.
	Hash = format.Hash
	// A Note is a sealed payload for one partition.
	Note = format.Note
	// A NoteID is a note's creation time and a hash of all of it.
	NoteID = format.NoteID
	// A Stamp names the transition that paid a note.
	Stamp = format.Stamp
	// A Receipt proves that a majority of operators saved a note.
	Receipt = format.Receipt
	// A Header is the part of a transition that auditors see.
	Header = format.Header
	// A Certificate proves that a transition, and all before it, are committed.
	Certificate = format.Certificate
	// A Stretch is consecutive headers of one chain, and the certificate of the last.
	Stretch = format.Stretch
	// An Account lists the partitions that are folded into one root, and its auditors.
	Account = format.Account
	// A Root is a consistent cut of an account's partitions, published by a majority.
	Root = format.Root
	// A Leaf is one partition's place in a Root.
	Leaf = format.Leaf
	// An Amount is a 128-bit balance.
	Amount = uint128.Uint128
	// A Balance is the Amount held of one asset.
	Balance = ledger.Balance
	// Balances lists a partition's assets by name. Of returns one.
	Balances = ledger.Balances
	// A Disclosure shows a partition's balances at one transition.
	// Its method Verify(*Network, *Account, *Root) error checks it against a root, offline.
	Disclosure = ledger.Disclosure
	// Health is what an operator says about itself.
	Health = wire.Health
	// A Problem is an operator's reason for declining a request. Find it with errors.As.
	Problem = wire.Problem
)
