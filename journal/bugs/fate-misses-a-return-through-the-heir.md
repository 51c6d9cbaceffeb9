# `fate` missed a return that came through an heir

**Found by.** A model that tested the money rules on real processes.

**How it showed.** A wallet had its money again, the shop held nothing, and `fate` said `arrived` for ever.

**Cause.** The heir's refund was a plain payment that named no origin.

**Fix.** It is [booked as the closed desk's return](heir-keeps-a-wallets-refund.md), so the chain and the events show it like any other. `Trace` also knows one that waits.

**Test.** `TestAWalletTakesAnHeirsRefundAsTheReturnOfItsPayment` asks before and after the wallet collects.

**Cost.** `Trace` asks a majority whether a desk has left, where it took one operator's word.
