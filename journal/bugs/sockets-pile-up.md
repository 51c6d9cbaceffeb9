# Sockets piled up while two operators were frozen

**Found by** a model that reviewed eased tests. The scene `crowded-sockets` had lost its limit of two sockets a wallet on average, and 1,000 wallets held 2,375.

**Cause.** A client kept a connection or a dial to a frozen operator for 20 s, and dialled a spare beside it. And every client that made a second call kept a spare, so even with no fault the sum tends to just over the limit.

**Fix.** A socket that does not answer takes the spare's place, and a further one is closed unless a write awaits its answer. That gave 2,022. Only a client that writes, or has called `Connect`, keeps a spare. That gave 1,918.

**Test.** The scene has its limit back.

**Left.** In a longer run every wallet of the scene would have written, and the sum would be two for each client, desks included.

**Cost.** A client that has only read, or whose spare is frozen, needs a handshake to change operators.
