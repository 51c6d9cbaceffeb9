package checkup

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
)

// A host is what a tellers' host says in its metrics.
type host struct {
	healthy      map[string]bool // by the teller's address
	tokenExpires format.Expiry
	started      float64 // tells one host under two names from two
}

// Tellers checks that the tellers in a folder, and any others of these hosts, each have a standby. The folder is optional.
func (r *Report) Tellers(ctx context.Context, web *http.Client, folder string, admins []string) error {
	hostsOf := map[string]int{}
	if folder != "" {
		keys, err := command.Keyring.ReadTellerKeys(folder)
		if err != nil {
			return err
		}
		for _, key := range keys {
			hostsOf[key.Address().String()] = 0
		}
		r.keptApart(files.RecoveryFolder(folder))
	}
	counted := map[float64]bool{}
	for _, admin := range admins {
		h, err := askHost(ctx, web, admin)
		if err != nil {
			r.add("standbys", "Start it, and give the address of its --admin.", "The host at %s cannot be read: %v.", admin, err)
			continue
		} else if counted[h.started] {
			continue
		}
		counted[h.started] = true
		r.Token("The token of the host at "+admin, h.tokenExpires)
		for teller, healthy := range h.healthy {
			hostsOf[teller] += map[bool]int{true: 1}[healthy]
		}
	}
	for _, teller := range slices.Sorted(maps.Keys(hostsOf)) {
		if hostsOf[teller] < 2 {
			r.add("standbys", "Run 'noterelay teller run --admin' on two machines, and name each with --host.",
				"Teller %s has %d of the 2 healthy hosts that it needs.", teller, hostsOf[teller])
		}
	}
	return nil
}

func askHost(ctx context.Context, web *http.Client, admin string) (host, error) {
	text, _, err := get(ctx, web, "http://"+admin, "/metrics")
	if err != nil {
		return host{}, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	metrics, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return host{}, err
	}
	h := host{healthy: map[string]bool{}}
	for _, m := range metrics["noterelay_teller_healthy"].GetMetric() {
		for _, address := range m.GetLabel() {
			h.healthy[address.GetValue()] = m.GetGauge().GetValue() == 1
		}
	}
	for _, m := range metrics["noterelay_teller_token_expiry_timestamp_seconds"].GetMetric() {
		h.tokenExpires = format.Expiry(m.GetGauge().GetValue())
	}
	for _, m := range metrics["noterelay_teller_start_timestamp_seconds"].GetMetric() {
		h.started = m.GetGauge().GetValue()
	}
	if len(h.healthy) == 0 {
		return host{}, errors.New("it runs no tellers")
	}
	return h, nil
}
