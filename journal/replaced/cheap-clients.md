# Tests that changed with cheaper clients

- The tests of signers' tables in `zip215_test.go` begin with a scheme that is past its first 16 checks, since a short run now makes no cache. They assert the same.
  The tests of proofs also run on a network that has checked nothing, which is the new path.
- `TestOpaqueClosedLoop` expects nine profiles, with the load's heap from before the clock.
