package client

var WasUsedAsWallet = (*Client).wasUsedAsWallet
