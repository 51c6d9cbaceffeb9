apiVersion: v2
name: common
description: What the operator's and the treasury's pods share.
type: library
version: 1.0.0
