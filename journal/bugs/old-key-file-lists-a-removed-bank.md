# A standby's older key file lists a removed bank again (open)

**Found by.** A model that read the code. Another then showed it on real processes.

**How it showed.** A desk's `# credit-from:` line was changed to another bank, and `--stop-crediting` removed the first. A standby with the older key file took over, and credited 50 from the first bank.

**Cause.** The chain keeps a digest of only the last lines that it took. Any other lines count as a new edit, and add their senders. (`choose` in `internal/cli/credit.go`)

**Why it is open.** Nothing says which of two key files is newer. These fixes were rejected on reading, and not built:

- To take lines only once, as the TypeScript client does. An edit is the documented way to list a bank for a service, so that bank's deposits would go back.
- To keep the earlier digests in the label. It has 32 bytes, and earlier releases compare it whole, so they would take their lines again at each start.
- To record each removed sender in the chain, and let only a flag list it again. That would work for future removals, but needs a new record in both clients, and there was no time to test one.

**What to do.** Make each edit in every copy of the key file, and restart the standbys. Or keep no such lines, and use only the flags.

**Test.** `knownbugs/cases/money/old-key-file-lists-a-removed-bank.sh`, which is expected to fail.
