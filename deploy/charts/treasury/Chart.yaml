apiVersion: v2
name: noterelay-treasury
description: One organisation's desks and tellers. docs/deploying.md tells how to install it.
version: 1.0.0
kubeVersion: ">=1.27.0-0"
dependencies:
  - {name: common, version: 1.0.0, repository: "file://../common"}
