# The alerts missed a wholly full disk, and uncredited notes at a desk's start

**Found by** a model that ran Prometheus against the nodes and a desk.

**Cause.** A node that waits for room has no running protocol, and served no gauge of its disk. A desk consumes its backlog before the first
scrape, so its counter began at 1, and `increase()` needs an earlier sample. The alert for unkept notes had the same form.

**Fix.** The disk's gauges come from the process. Both desk alerts also fire for a count above zero in a process that is younger than their window.

**Tests.** `TestTheMetricsTellOfADiskThatIsTooFullToOpen`, and `TestTheAlertsFireWhenTheyShould`, which runs `promtool` on `deploy/alerts_test.yml`.

**Cost.** None found.
