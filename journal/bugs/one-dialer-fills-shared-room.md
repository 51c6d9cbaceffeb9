# One party could fill the places of peers, or the room for transitions

**Found by** a model that tested the limits, by reading. Neither was shown on running programs. Both were shown by the tests below.

**Cause.** A dialer with any self-made key held one of the peers' places for 10 s, while the node waited for its hello. A few thousand could keep a restarted operator out.
And the 96 MiB for waiting transitions went to whoever came first, so one token could have every other's transitions of over 64 KiB declined.

**Fix.** Keys that hold no seat share a quarter of the peers' places, and the oldest makes way for a new one. A seat's new holder speaks at once, so it gets through.
A token that holds over half of the room for transitions cannot take its last quarter.

**What failed.** To let light tokens pass the limit broke the bound that `TestSubmitsAreBoundedInBytes` holds.

**Tests.** `TestSilentStrangersDoNotTakeThePeersPlaces` in internal/node, and `TestOneTokensWaitingTransitionsLeaveRoomForAnothers` in internal/sim/traps.

**Cost.** One token is told "busy" at 72 MiB of waiting transitions, and not at 96. Two tokens together can still fill that room.
