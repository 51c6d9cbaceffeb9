# A payout file paid 1 for 1,250, and lost the rows between ditto marks

**Found by** a model that tested payout files.

**How it showed.** Under `to,asset,amount,memo`, a typed `1,250` paid 1. Two lone quotes made the row between them a memo. Both runs said `saved`.

**Cause.** Both files are valid CSV. The reader only counted cells, and a row may leave out its last ones.

**Fix.** A row is refused if joining two cells into one number gives another valid row with another amount. So is a value after the last named column,
and a quoted cell that has separators at both ends, or lines that hold an address. A quote or a space between two numbers settles the reading.
Refusing every number as a memo was rejected, since invoices' numbers are ordinary.

**Tests.** `internal/cli/payfile/readings_test.go`.

**Cost.** `500,17` with the memo right after the amount needs quotes, or another order of columns.
