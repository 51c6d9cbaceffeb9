# A few bytes blocked every large frame

**Found by** a model that tested the limits. Four tokens sent only the headers of 8 MiB frames, and reconnected when they were closed. Nobody else's frame of over 16 KiB got through.

**Cause.** A frame reserves its announced size before any of it has come. Four tokens' shares were all the room, and to hold it cost them nothing.

**Fix.** A token has a rent: the bytes that it has held times the seconds, fading over a minute. When room runs out, a frame of the token with the highest rent is evicted for a token with under half of it.
The room passes straight to the one that waits. Nothing is evicted below the rent of one largest frame for 2 s, or unless one of the two has been there for 250 ms.

**Rejected.** To reserve room as the bytes come lets frames that each hold some wait for each other. To evict by a frame's age is defeated by reconnecting.

**Tests.** `TestToReconnectDoesNotKeepATokenItsRoom` and `TestTokensThatUseTheRoomAlikeEvictNobody` in internal/node/serve.

**Cost.** While all the room is taken, a client on a slow line can lose its connection in the middle of a large frame. Hundreds of tokens, each under the free rent, can still fill the room.
