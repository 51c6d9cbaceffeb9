# The charts broke under Kubernetes' own rules

**Found by** a model that ran them against a real API server.

| how it showed | cause | fix |
| --- | --- | --- |
| A failed `helm upgrade` left pods that could not start. | A StatefulSet's claims cannot change, and Helm had written the ConfigMap by then. | The chart looks the set up, refuses before it writes, and names the step. |
| An upgrade never reached a desk that was cut off. | `OrderedReady` replaces no pod that is not ready. | `Parallel`. |
| A pending pod raised no alert. | It is no target, so it has no `up`. | The charts record which pods they expect. A desk's or tellers' target that has vanished also counts as down for an hour. |
| The same desk in two clusters fenced itself in turn. | Both had one host name and one path. | A state folder records its own announcements. |

**Rejected.** Claims that never change with the values would have changed those of every existing install, and kept a 1 TiB volume beside a bucket.
A folder's id in the announcement would have made it unreadable for earlier releases' commands.

**Tests.** `TestADeskYieldsToAnotherFolderOfTheSameHostNameAndPath`, a case in `deploy/alerts_test.yml`, and the scripts that `.ci/kubernetes` runs.

**Cost.** Installed desks need one `kubectl delete statefulset --cascade=orphan`. A desk with `--yield` that crashes and loses its folder must be promoted. A desk that is removed pages for an hour.

## An evicted pod has no safe fix without a durable counter

A node that was killed may vote at once only if something outside its disk shows that the disk was not restored. A new pod has two such places.

- **A volume.** It can be restored with the data. The operator's word that it never is makes it the durable counter.
- **The machine's memory, by a `hostPath`.** Let a pod run on A, have a snapshot taken as it leaves, and vote on B. It is then restored, and lands on A again.
  A's counter matches the old disk, exactly as after an eviction with no votes in between. So it would vote and lose notes.

The guide's install therefore turns the durable counter on, and says what an eviction costs without it.

## An upgrade did not wait for a node to catch up

The chart gave each node 30 s by `minReadySeconds`. Under `Parallel`, Kubernetes 1.33 ignores that, and replaced three nodes within 5 s.

| Option | Why not, or why |
| --- | --- |
| Require 1.34, which does wait. | It shuts clusters out, and 30 s still shows nothing: catching up can take longer, and another operator may be down. |
| `OrderedReady` | After an outage, one node can wait for another that is then never started. |
| A readiness probe on `/readyz` | The operators could not reach each other after a shared outage. |
| `OnDelete`, and the guards between pods | Chosen. It is the runbook's own procedure, and `helm upgrade` prints it. It also lets all pods change over at an agreed time. |

**Cost.** An upgrade takes effect only once somebody runs those commands. Installed nodes need one `kubectl delete statefulset --cascade=orphan`:
`rollingUpdate: null` was tried alone, and a server-side apply keeps the default that the API server filled in, which `OnDelete` forbids.

## A namesake hid a dead desk

The alerts grouped by a desk's or the tellers' bare name. They now group by namespace too, and a desk by its release.
A vanished target is not held against a desk that a chart expects, or the new label would have paged for an hour after the upgrade.
