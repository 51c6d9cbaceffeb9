package greet

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAGreetingGetsPastASilentSeed(t *testing.T) {
	silent, next := try.Value(net.Listen("tcp", "127.0.0.1:0")), try.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = errors.Join(silent.Close(), next.Close()) }()
	operator := format.Operator{Name: "a", Key: format.GenerateKey().Address(), Seeds: []string{silent.Addr().String(), next.Addr().String()}}
	network := try.Value(format.NewNetwork("n", 1, []format.Operator{operator}))
	go func() { _, _ = All(t.Context(), network, nil) }() // neither seed answers
	first := try.Value(silent.Accept())
	try.OK(t, try.Value(next.Accept()).Close())
	try.OK(t, first.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := io.ReadAll(first); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the second seed was dialled only once the first had been given up: %v", err)
	}
}
