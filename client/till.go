package client

import (
	"noterelay.example/noterelay/internal/format/till"
	"noterelay.example/noterelay/internal/money"
)

type (
	// A Request is a desk's signed wish to be paid. Its Link is what a customer gets.
	Request = till.Request
	// RequestTerms are what it asks for. A desk credits each Reference once, whichever of its requests was paid.
	RequestTerms = till.Terms
	// A Sale is a request that was paid.
	Sale = money.Sale
)
