package trial

import (
	"encoding/json"
	"net/url"
	"os"
	"os/exec"
	"strings"
)

// startPrometheus scrapes the pods with the labels that the charts' PodMonitors ask for, and returns its address.
func (m *machine) startPrometheus(pods []*pod) string {
	const address = "127.0.0.1:9090"
	var targets []any
	for _, p := range pods {
		labels := p.template.Labels
		targets = append(targets, map[string]any{
			"targets": []string{p.port("admin")}, "labels": map[string]string{"job": labels["app.kubernetes.io/name"], "desk": labels["desk"], "tellers": labels["tellers"]},
		})
	}
	config := map[string]any{"scrape_configs": []any{map[string]any{"job_name": "pods", "scrape_interval": "2s", "static_configs": targets}}}
	m.write(m.path("prometheus.yml"), string(must(json.Marshal(config))))
	server := exec.CommandContext(m.Context(), "prometheus", "--config.file", m.path("prometheus.yml"), "--storage.tsdb.path", m.path("prometheus"), "--web.listen-address", address)
	m.ok(server.Start())
	m.Cleanup(func() { _ = server.Wait() }) // the test's end kills it
	return address
}

// checkDashboard waits until each of the dashboard's queries finds a series.
func (m *machine) checkDashboard(prometheus string) {
	m.Helper()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	m.ok(json.Unmarshal(must(os.ReadFile("../../deploy/dashboard.json")), &dashboard))
	queries := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries++
			m.await(target.Expr+" finds a series", func() bool { return finds(prometheus, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")) })
		}
	}
	if queries == 0 {
		m.Error("the dashboard has no query")
	}
}

func finds(prometheus, query string) bool {
	response, err := direct.PostForm("http://"+prometheus+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return false
	}
	defer func() { _ = response.Body.Close() }()
	var answer struct{ Data struct{ Result []any } }
	return json.NewDecoder(response.Body).Decode(&answer) == nil && len(answer.Data.Result) > 0
}
