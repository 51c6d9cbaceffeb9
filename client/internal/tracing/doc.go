// Package tracing finds out what became of a note or a payment.
package tracing
