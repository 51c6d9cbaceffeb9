# Tests replaced with the record of movements

| Test | Why | What guards its promise now |
| --- | --- | --- |
| `TestAStatementSaysWhereHistoryWasDeleted` | It wanted a `gap` for deleted events, which the chain now fills. | `TestAStatementTakesDeletedHistoryFromTheChain` wants every row, from the running desk and from its folder. |
