# A rotten object was never fetched again, and a proxy's 404 counted as a loss

**Found by** a model that tested the core, and one that put a proxy in front of a bucket. MinIO lists a rotten object, and ends each read early. The node logged that its archive was whole.
Behind a proxy that answered 404 for 5 s, it stored its history a second time. `AWS_SESSION_TOKEN` was ignored.

**Cause.** The kind of one error decided between a loss and an outage, and no error can tell that.

**Fix.** Any failed read makes its pack a suspect, and the copy is not whole while there is one. A check reads the pack, sees that the archive works, and reads it again.
Wrong or missing bytes then count at once. Any other failure counts after two minutes, if the archive could store and give back an empty pack each time. Only S3's own XML says that a file is missing.

**Rejected.** A list of errors that mean damage would never be complete. Another listed pack as the witness fails where all of a small archive is rotten. The file `OWNER` may have other rights than the packs.

**Tests.** `TestAPackThatKeepsFailingIsFetchedAgain`, `TestAReadThatFailsOnceLosesNoPack` and `TestOnlyTheBucketItselfSaysThatAFileIsMissing`.

**Cost.** One file of 24 bytes for each start that meets such a pack. After an outage, up to 16 packs are read whole.
If old objects fail for over two minutes while new ones work, their history is stored again. Nothing tells that from rot.
