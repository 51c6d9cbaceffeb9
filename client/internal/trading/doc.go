// Package trading makes, takes, reprices and cancels offers, for a desk or a wallet.
package trading
