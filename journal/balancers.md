# What a load balancer checks

**The problem.** Each of five seeds was put behind a balancer that checks `/readyz`. All five nodes were killed and started again, with their
disks intact. Writes were still refused after 30 s. Readiness needs a majority, a majority needs connections, and peers use the clients' port.

**Options.** Only the last was built. The others fell to reasoning, so they have no numbers.

| Option | Why not |
| --- | --- |
| `/readyz` passes on a node that reaches nobody | The one cure that needs no change at the balancer: some node must pass before it has heard from any other. But `node ready`, the steps for reboots and `NodeNotReady` take a pass to mean that the node has caught up and takes notes. One who reboots the next node on that word stops writes. It was a [bug once](bugs/ready-while-cut-off.md). |
| `/readyz` passes now and then, or for some callers | It is still a wrong answer, and a probe looks like any other caller. |
| Peers dial the `listen` address when the seed fails | Behind a balancer that address is private to another operator. |
| A second port for peers | It changes every card and firewall, and a Kubernetes Service gates all its ports on one probe. |
| Balancers check `/healthz` | Writes resume. But it passes on a node that has not opened its port, is stopping or has retired, since a restart mends none of those. |
| A third path, `/routez` | Chosen. It fails only for the node's own state, and never for what another operator does. |

`/readyz` keeps its meaning. When it fails on a node that hears no other operator, its answer names `/routez`.

**What remains.** A balancer that checks `/readyz` still keeps a shared outage going, until it is given the other path. A node that is cut off or
catching up passes `/routez`, so clients reach it, and go on to another operator when it declines.
