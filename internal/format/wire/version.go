package wire

// The versions of the two protocols, of which a Hello names its own. A node talks only to its own version of each.
// Neither is format.Version, which is part of every hash and signature, and so cannot change.
const (
	// ClientVersion rises when a client must understand something new, on the wire or inside a note.
	ClientVersion = 5
	// PeerVersion rises with every release that changes a message between nodes, gossip included.
	PeerVersion = 7
)

const upgradeNode = "its operator must upgrade it"

// CheckClientVersion turns away a client of another version.
func CheckClientVersion(version uint8) *Problem {
	switch {
	case version < ClientVersion:
		return Problemf(Invalid, "this program is too old and must be upgraded: it speaks version %d of the clients' protocol, and the network version %d. "+
			"Keep its key and its state, and repeat with the new program what is in doubt", version, ClientVersion)
	case version > ClientVersion:
		return Problemf(Invalid, "this node speaks version %d of the clients' protocol, not %d: %s", ClientVersion, version, upgradeNode)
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
