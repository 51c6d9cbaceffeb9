# A payment larger than `mailbox_quota` was never delivered

**Found by.** A model that read the code. Another then showed it on real processes.

**How it showed.** With a quota of 64 KiB, a payment with a memo of 100,000 bytes was saved. It did not reach the payee's empty mailbox.

**Cause.** A payment is committed before its mailbox is asked, and then waits for room. No consuming could make enough.

**Fix.** A payment that exceeds the whole quota gets in while the mailbox is at most half full. A direct note of that size is still refused. (`internal/protocol/mailbox/quota.go`)

**Rejected.** To refuse the payment. Each operator sets its own quota and may lower it later, and payments that are already saved would stay stuck.

**Test.** `TestAPaymentLargerThanTheQuotaIsDelivered`.

**Cost.** Under a quota that is smaller than a note, a mailbox may hold half the quota and one such payment for each operator that admits one at that moment.
