package client

import (
	"noterelay.example/noterelay/internal/books"
)

type (
	// A Report is a close of a treasury's books, signed by its auditor. Save it with SaveProof. Its Verify needs no connection.
	Report = books.Report
	// A Verdict is what a close has come to: its totals, its faults, and whom it still waits for.
	Verdict = books.Verdict
)
