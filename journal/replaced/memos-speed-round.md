# Tests that were replaced with the last losses

| test | why | what guards its promise now |
| --- | --- | --- |
| `TestKnownAGoDeskKeepsNoMemoByDefault` | The bug is fixed. | `TestAGoDeskKeepsItsMemosByDefault` |
