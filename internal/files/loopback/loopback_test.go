package loopback

import "testing"

func TestOnlyTLSOrLoopbackKeepsASecret(t *testing.T) {
	for address, want := range map[string]bool{
		"ws://127.0.0.1:1/relay": false, "ws://localhost/relay": false, "ws://[::1]:1/relay": false, "wss://relay.example/relay": false,
		"ws://relay.example/relay": true, "ws://:1/relay": true, "ws://0.0.0.0:1/relay": true, "ws://127.0.0.1.example/relay": true, "ws://%": true,
	} {
		if got := Exposes(address); got != want {
			t.Errorf("%s exposes: %v", address, got)
		}
	}
}
