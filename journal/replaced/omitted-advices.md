# Tests changed for held statements

A teller now [holds a statement](../orders.md#omitted-advices) in place of omitted advices, which changes the economy's random runs.
The same test and seeds still catch every deliberate break, but for two of them another check fires first.

| break | symptom before | symptom now |
| --- | --- | --- |
| an estate lacks the payouts | return dropped | money made or lost |
| a held return is sent and kept | return dropped | never quiet |
