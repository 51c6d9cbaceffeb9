# Replaced checks: amounts and alerts

| Check | It pinned | What guards its promise now |
| --- | --- | --- |
| `ts/test/money.test.ts`: `1.250` KWD is 1,250 fils | A guess between thousands and decimals | The same file: it is refused, and every amount that the page writes reads back exactly. |
| `deploy/alerts_test.yml`: the input series | Rules that read labelled metrics | The same cases and expected alerts, fed the metrics that have no labels. |
