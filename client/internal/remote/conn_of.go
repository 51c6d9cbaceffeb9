package remote

// ConnOf returns the Conn inside a *client.Client. Package client sets it, so that package thin can
// share a client's connections, and the API need not show them.
var ConnOf func(client any) *Conn
