package wire

// Following is the ID of a Ping by which a client asks to be told of handovers. The reply is all
// of them, as format.Handovers. After a new one they come again with this ID, ahead of any reply
// that the new key has signed. A node of an older version answers it like any Ping.
const Following = Steerable + 1
