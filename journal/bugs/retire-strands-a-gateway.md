# `node retire` called a gateway's only node safe to switch off

**Found by** a model testing the operator's tools. The gateway then served nobody.

**Cause.** A gateway dials only the nodes in its own files, and the command looked only at seeds and browsers.

**Fix.** A node that has a gateway's link is not called safe, and the command says what to change first. A gateway still learns of no other node by itself.
Nothing can tell what a stopped gateway dials, so the command also warns whenever the node's network file lists a gateway of its operator.
At first `--json` lacked that warning, as another model found. The text and the field `may_serve_stopped_gateways` now come from one value.

**Test.** `TestANodeThatServesAGatewayIsNotCalledSafeToSwitchOff` and `TestARetiringNodeWarnsOfAGatewayThatIsStopped`.

**Cost.** It says so even if the gateway has other nodes.
