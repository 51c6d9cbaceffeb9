# Tests replaced with the fixes for overloads

| Was | What guards its promise now |
| --- | --- |
| `TestTheWaitForAVerdictIsAdmittedWithItsOrder`, which demanded the class of the notes. That was the cause of [the surge](../surge.md). | `TestTheWaitForAVerdictIsAdmittedWhateverHoldsUpOrders`. The wait must still give way nowhere and take no window, and must now pass 1,000 waiting orders under every load. |
