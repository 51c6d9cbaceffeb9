# An image, charts and a checkup

**Problem.** An operator got an archive and some systemd units. Nothing said whether a network was fit for real money, and the defaults that a trial keeps are unfit: a counter in memory, an archive in the data folder, tokens with no end.

| question | choice | why not the others |
| --- | --- | --- |
| What builds the image? | go-containerregistry, with no base image | ko wants a base from a registry. umoci writes no file that an older Docker loads. |
| How is a pod's first disk made? | An init container runs `node init --if-new`, at the first install only. Its mark is on a small volume of its own. | A Helm hook would have to create the volumes, and by default deletes them at the next install. A mark on the data volume is lost with the data, which is when it matters. |
| One StatefulSet, or one for each node? | One | Several would all restart at once. The price is that only the last node can be removed. |
| How does Compose connect its nodes? | The machine's loopback | The wallet page needs loopback or a certificate. |
| What runs the tests? | runc, from the spec that umoci derives from the image | It takes the image's own user and entry point, and a real memory limit. |
| Can a checkup see every desk's recovery key? | No: each desk runs it | To publish that a desk has none would tell a thief whom to rob. |

The charts' test decodes each object strictly into Kubernetes' own types. It runs six nodes, two gateways, two hosts of tellers and a desk, kills them all, brings back three operators, wipes one, retires one, and stops each by SIGTERM as process 1.
Each of the dashboard's queries must find a series in a real Prometheus. It passed at its first run, after two faults were mended from reading: gossip resolved a balancer's name that it did not need, and a node warned of a key that its own group could read.

Names stand in for load balancers there, so readiness gates nothing. [balancers.md](balancers.md) covers that.
