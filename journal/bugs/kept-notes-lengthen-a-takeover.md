# Kept notes made twin desks fence each other for ever

**Found by** the promise checker in CI: "twins do not lock a chain".

**Cause.** Since desks keep their latest notes by default, a writer with only the key replays all that are kept. It did so
while it held the claim, so the desk stood still for 2 to 6 s on an old chain, and not 0.3 s. Twins that take turns every
4 s were each fenced before their first commit.

**Fix.** A desk's writer with an empty folder reads the head first. If over 64 transitions are kept, it replays them before it
claims, while the earlier writer works on. Under the claim it checks that the chain still has the last of them, and reads the rest.

**Cost.** One more round trip when such a writer starts. The time until it writes still grows with what is kept, and a
standby with a stale folder still replays under its claim.

**Test.** `TestADeskWritesOnWhileItsSuccessorReadsWhatIsKept`, which fails without the fix.
