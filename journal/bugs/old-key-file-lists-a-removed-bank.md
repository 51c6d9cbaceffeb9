# A standby's older key file lists a removed bank again

**Found by.** A model that read the code. Another then showed it on real processes.

**How it showed.** A desk's `# credit-from:` line was changed to another bank, and `--stop-crediting` removed the first. A standby with the older key file took over, and credited 50 from the first bank.

**Cause.** The chain keeps a digest of only the last lines that it took. Any other lines count as a new edit, and add their senders. (`choose` in `internal/cli/credit.go`)

**Fix.** Nothing says which of two key files is newer. So the chain records what `--stop-crediting` and `--credit-from none` removed, and that a flag ended "anyone". Lines list none of that again, and the command says which flag does. While anything is removed, lines cannot turn on "anyone" either, which would credit the removed sender too. The record is a new one, `"x"`, written in the same transition as the policy. Earlier releases and the TypeScript client keep and ignore it. (`internal/cli/credit_removed.go`)

**Rejected on reading.**

- To take lines only once, as the TypeScript client does. An edit is the documented way to list a bank for a service, so that bank's deposits would go back.
- To keep the earlier digests in the label. It has 32 bytes, and earlier releases compare it whole, so they would take their lines again at each start.

**Test.** `TestOnlyAFlagListsAgainWhatAFlagRemoved` in `e2e`.

**Cost.** After a removal by a flag, an edit of the key file no longer lists that bank again: its deposits go back until `--credit-from` names it. The record takes 32 bytes a sender. `client.Policy` has a new field, `Removed`.

**Not covered.** Keep the copies of a key file alike, since old lines still count in these cases:

- The removal was made by an earlier release, by a program, by lines alone, before the chain began, or before the key was replaced. Giving `--stop-crediting` again records it, but only with the desk stopped.
  `knownbugs/cases/money/old-key-file-lists-a-removed-bank.sh` shows it for a removal by `04f6aac`, and is expected to fail.
- The standby runs an earlier release, or 256 other senders were removed since.
- The TypeScript client takes a key file's lines whole, if the chain has never taken any.
