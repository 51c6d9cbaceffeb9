// Package wallets works out a wallet's money from its chain and its tellers' advices.
package wallets
