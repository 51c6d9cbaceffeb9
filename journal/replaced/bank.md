# Tests that the bank's service replaced

| test | pinned | now |
| --- | --- | --- |
| The vector "an advice of an unknown event" | Event 12 is malformed. | That is `Settled`, so the vector has 13. |
