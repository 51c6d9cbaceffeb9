# A replaced node that was restarted threw its successor out

**Found by** a model testing under Kubernetes' rules. The old and the new node ended each other in turn.

**Cause.** A replaced node exited with 2, and counted on systemd not to start it again. Kubernetes restarts every container.

**Fix.** It leaves the file `replaced` in its data folder, and `node run` refuses to start until that is deleted.

**Test.** The first test of internal/node/twin_test.go checks the mark.

**Cost.** To go back to the old machine takes one more step, which the error gives.
