// Package auditor has the commands that make or check evidence: root, audit, close, save, prove, disclose and verify.
package auditor
