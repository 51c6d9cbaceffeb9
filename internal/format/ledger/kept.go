package ledger

// SharedJunkKey holds, as a number, the bytes of junk that operators keep with the notes of the transition
// that sets it, because they share runs. A standby cannot see that junk, and must count it all the same.
const SharedJunkKey = "j"
