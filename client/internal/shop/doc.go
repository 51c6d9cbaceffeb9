// Package shop makes a desk's requests for payment, has a wallet pay them, and refunds sales.
package shop
