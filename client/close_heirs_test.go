package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
)

func TestALaterAuditorGetsLastAnswersFromTheHeir(t *testing.T) {
	a := newAudited(t, 4)
	a.pay(a.desks[3], usd(client.GenerateKey(), 40))
	a.succeed(a.desks[3], a.desks[2])
	a.succeed(a.desks[2], a.desks[1])
	a.auditor = client.GenerateKey()
	a.amend(func(r *client.Roster) { r.Auditors = []client.Address{a.auditor.Address()} }, a.desks...)
	a.closes("4000 = 3960 + 40", client.CloseOptions{}, a.desks...)
}
