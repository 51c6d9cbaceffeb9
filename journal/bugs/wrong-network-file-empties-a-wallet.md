# An old or another treasury's network file called a wallet empty

**Found by** models testing the upgrade and the clients.

**How it showed.** `balance` said 0, a payment's id was refused for good, and `fate` said that nothing was sent under a paid id.

**Cause.** Only an advice counted as a sign of an account, and a sweep advises no unopened one. A file that listed any treasury was not checked.

**Fix.** Shares, dues and earlier payments are signs too. So is an unlisted treasury's advice, for a wallet that has nothing else. With such a sign a payment leaves its id unused, and a balance is marked `unlisted`. `Collect` and `Find` check as well.

**A wrong guess.** The first version made that balance an error. Two tests showed that a stranger could then cause it, and so could a treasury that has no tellers yet.

**Tests.** `client/wrong_file_test.go`, for both languages.

**Cost.** A stranger can give an empty wallet that mark, and turn its overdrafts into errors, until it is paid or receives. TypeScript looks at the mailbox before it pays under a given id.

**What is left.** Once a device with another treasury's file has consumed those advices, it sees no sign. The right file still shows the money.
