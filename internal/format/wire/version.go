package wire

import "noterelay.example/noterelay/internal/format/codec"

// The versions of the two protocols, of which a Hello names its own. Neither is format.Version,
// which is part of every hash and signature, and so cannot change.
const (
	// ClientVersion rises when a client must understand something new, on the wire or inside a note.
	ClientVersion = 2
	// PeerVersion rises with every release that changes a message between nodes. Nodes talk only to their own version.
	PeerVersion = 3
)

// oldestWriter is the first version of client that can read every note, and every chain, that it may meet.
const oldestWriter = 2

// CheckClientVersion turns away a client that is newer than this node.
func CheckClientVersion(version uint8) *Problem {
	if version < 1 || version > ClientVersion {
		return Problemf(Invalid, "this node speaks versions 1 to %d of the clients' protocol, not %d: its operator must upgrade it",
			ClientVersion, version)
	}
	return nil
}

// CheckPeerVersion turns away a node of another version.
func CheckPeerVersion(version uint8) *Problem {
	if version != PeerVersion {
		return Problemf(Invalid, "this node speaks version %d of the nodes' protocol, not %d: upgrade the older of the two",
			PeerVersion, version)
	}
	return nil
}

// CheckWriter keeps an old client from writing a chain, since it would consume notes that it cannot read.
// It does no harm by sending and reading.
func CheckWriter(version uint8, request codec.Value) *Problem {
	switch request.(type) {
	case *Claim, *Submit:
		if version < oldestWriter {
			return Problemf(Denied, "this program is too old to pay or to collect, and must be upgraded: "+
				"it speaks version %d of the protocol, and that takes version %d", version, oldestWriter)
		}
	}
	return nil
}
