package trial

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"
)

func TestATrialRunsFromTheComposeFile(t *testing.T) {
	m := newMachine(t)
	var file struct {
		Services map[string]struct {
			Command     []string
			Environment map[string]string
			DependsOn   map[string]any `json:"depends_on"`
			Volumes     []struct{ Source, Target string }
		}
	}
	m.ok(json.Unmarshal([]byte(m.run("docker-compose", "-f", "../../deploy/compose.yaml", "--profile", "*", "config", "--format", "json")), &file))
	m.home("trial")
	start := func(name string, args ...string) *container {
		service := file.Services[name]
		s := m.spec(append(service.Command, args...)...)
		for name, value := range service.Environment {
			s.Process.Env = append(s.Process.Env, name+"="+value)
		}
		for _, v := range service.Volumes {
			mount(s, m.path(v.Source), v.Target, false)
		}
		return m.start(s)
	}
	run := func(command string) string { return start("noterelay", strings.Fields(command)...).succeeds() }

	for _, total := range []string{"USD  5", "USD  10"} { // the second time, from what the first left
		start("setup").succeeds()
		servers := map[string]*container{}
		for name, service := range file.Services {
			if service.DependsOn != nil {
				servers[name] = start(name)
			}
		}
		desk := regexp.MustCompile(`nr\w+`).FindString(run("address --key net/desks/0.key"))
		run("send --key net/bank.key --amount 5 --asset USD --timeout 1m --to " + desk)
		start("setup").succeeds() // as a repeated 'up' does
		run("receive --key net/desks/0.key --timeout 1m")
		m.mentions(run("balance --key net/desks/0.key --timeout 1m"), total)
		m.await("all serve", func() bool {
			return strings.Contains(run("status"), "5 of 5") && strings.Contains(servers["tellers"].log(), "standing by")
		})
		for _, server := range servers {
			server.stop()
		}
	}
}
