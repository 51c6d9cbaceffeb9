# The wallet page left its key on the disk in the clear

**Found by** a model that tested what the code assumes about outside things.

**How it showed.** After Lock and a clean exit, a file of Chromium's profile held the secret key, and the commands could spend with it.

**Cause.** The page kept the unlocked key in `sessionStorage`, so that a reload asked nothing. Chromium saves that to restore tabs, and
removing an item only appends to its log.

**Fix.** The unlocked key is only in the tab's memory. Sealing it under a key in IndexedDB was rejected, since both would lie in the same profile.
The page also drops the item that an earlier release stored. It cannot erase the browser's old log.

**Test.** `TestNoFileOfTheBrowserHoldsTheKey` searches every file of the profile. It found the key before the fix.

**Cost.** A reload, or a change of token, asks for the passphrase again, and payments in doubt are repeated only after that.
