package node_test

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestATokenPaysForBytes(t *testing.T) {
	r, key := newRig(t, oneEach, alone), format.GenerateKey()
	bulky, account := r.transition(key, key), format.Account{Partitions: []format.Address{key.Address()}}
	bulky.Change = make([]byte, format.MaxChange)
	bulky.Sign(r.net, key)
	for i := 1; i < format.MaxPartitions; i++ {
		account.Partitions = append(account.Partitions, format.Address{byte(i), byte(i >> 8)})
	}
	for _, body := range []codec.Value{
		&wire.Send{Notes: []format.Note{r.note(key, format.MaxSealed)}}, &wire.Submit{Transition: bulky}, &wire.ReadRoot{Account: account},
	} {
		l := r.first(0).openWith(r.token(2))
		l.call(l.login(key), body)
		r.refused(l.call(nil, &wire.Lookup{}), wire.RateLimited, "4 KiB")
	}
}

func TestATokenHasAShareOfTheConnections(t *testing.T) {
	r := newRig(t, oneEach, alone)
	m, token := r.first(0), r.token(20)
	var last *line
	for range 20 {
		last = m.openWith(token)
	}
	r.refused(m.greet(nil, r.hello(token, nil)).next(), wire.Overloaded, "20 connections")
	m.openWith(r.token(20))
	r.ok(last.conn.Close())
	r.await("the token has room again", func() bool {
		_, welcome := m.greet(nil, r.hello(token, nil)).next().(*wire.Welcome)
		return welcome
	})
}
