package trial

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// An office is where people run commands, beside the pods.
type office struct{ *machine }

func (o office) noterelay(command string, args ...any) string {
	o.Helper()
	s := o.spec(strings.Fields(fmt.Sprintf(command, args...))...)
	s.Process.Env = append(s.Process.Env, "NOTERELAY_NETWORK=acme/network.toml", "NOTERELAY_TOKEN=token")
	mount(s, o.path("office"), "/home", false)
	return o.start(s).succeeds()
}

// secret is 'kubectl create secret'.
func (o office) secret(name, files string) string {
	o.run("sh", "-ec", "mkdir -p $1; cd $0; cp "+files+" $1", o.path("office"), o.path("secrets", name))
	return name
}

// webSecret returns a Secret with a certificate, and a client that trusts it.
func (o office) webSecret() (string, *http.Client) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	o.write(o.path("office", "tls.crt"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	o.write(o.path("office", "tls.key"), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey))})))
	server.Client().Transport.(*http.Transport).TLSClientConfig.ServerName = server.Certificate().DNSNames[0]
	return o.secret("web", "tls.crt tls.key"), server.Client()
}

func (o office) helm(release, chart string, flags ...string) []*pod {
	o.Helper()
	return o.install(release, chart, append(flags, "--set=image=noterelay,monitoring.podMonitor=true",
		"--set-file=monitoring.alerts=../../deploy/alerts.yml,network="+o.path("office", "acme", "network.toml"))...)
}

// foundNetwork gives acme two nodes, two gateways and a port for browsers, and the other four one node each.
func (o office) foundNetwork(webSecret string) (pods []*pod) {
	names := []string{"acme", "birch", "cedar", "delta", "ember"}
	for _, name := range names {
		o.noterelay("operator new --dir %s --name %[1]s --seed %[1]s-0.example:7400", name)
	}
	for _, name := range names {
		o.noterelay("network found --name coop --out %s/network.toml %s/card.toml", name, strings.Join(names, "/card.toml "))
	}
	o.noterelay("token issue --config acme/node.toml --tellers 8 --out token")
	o.noterelay("gateway new --config acme/node.toml --dir gateway --address acme-gateway.example:7400")
	for _, name := range names {
		flags := []string{"--set=founding=true,durableCounter.neverRestored=true,keySecret=" + o.secret(name, name+"/operator.key"), "--set=nodes.addresses={" + name + "-0.example:7400}"}
		if name == "acme" {
			flags = append(flags, "--set=nodes.addresses={acme-0.example:7400,acme-1.example:7400}", "--set-file=gateways.config="+o.path("office", "gateway", "gateway.toml"),
				"--set=web.tlsSecret="+webSecret+",gateways.replicas=2,gateways.keySecret="+o.secret("gateway", "gateway/gateway.key"))
		}
		pods = append(pods, o.helm(name, "operator", flags...)...)
	}
	return pods
}

func (o office) foundTreasury() []*pod {
	for _, member := range [][2]string{{"desk", "desk.key"}, {"teller", "tellers"}, {"auditor", "auditor.key"}, {"bank", "bank.key"}} {
		o.noterelay("account card --role %s --name %[1]s --key %s --out %[1]s.card", member[0], member[1])
	}
	id := regexp.MustCompile(`[0-9a-f]{64}`).FindString(o.noterelay("account found --name treasury --out treasury.toml desk.card teller.card auditor.card bank.card"))
	o.noterelay("account join --account treasury.toml --key desk.key --expect %s --timeout 1m", id)
	o.noterelay("network trust --account treasury.toml")
	o.run("rm", "-r", o.path("office", "desk.recovery"), o.path("office", "tellers.recovery"))
	o.write(o.path("office", "api.secret"), rand.Text())
	return o.helm("north", "treasury", "--set-file=account="+o.path("office", "treasury.toml"), "--set-string=tellers.accountID="+id,
		"--set=tellers.keySecret="+o.secret("tellers", "tellers/*")+",tellers.tokenSecret="+o.secret("token", "token"),
		"--set=desks.shop.secret="+o.secret("shop", "desk.key token api.secret"), `--set-json=desks.shop.software=[{"name": "trader", "image": "trader"}]`)
}

func TestANetworkAndATreasuryRunFromTheCharts(t *testing.T) {
	o := office{newMachine(t)}
	o.home("office")
	webSecret, browser := o.webSecret()
	pods := o.foundNetwork(webSecret)
	named := func(name string) *pod {
		return pods[slices.IndexFunc(pods, func(p *pod) bool { return p.name == name })]
	}
	bootAll(pods...)
	for _, p := range pods {
		if p.main().Name == "node" {
			p.exec("noterelay node ready --config node.toml")
		}
	}
	for _, name := range []string{"acme-1", "acme-gateway-1"} {
		page := must(browser.Get("https://" + named(name).port("web") + "/wallet/"))
		o.ok(page.Body.Close())
		o.mentions(page.Status, "200")
	}
	members := o.foundTreasury()
	bootAll(members...)
	pods = append(pods, members...)
	scraper := o.startPrometheus(pods)
	o.mentions(o.noterelay("checkup --account treasury.toml --key desk.key --tellers tellers --host %s --host %s",
		named("north-tellers-0").port("admin"), named("north-tellers-1").port("admin")), "fit to go live")

	desk, shop, wallet := named("north-desk-shop-0"), o.noterelay("address --key desk.key"), regexp.MustCompile(`nr\w{50,}`).FindString(o.noterelay("keygen --out wallet.key"))
	deskHolds := func(amount string) {
		o.await("the desk holds "+amount, func() bool { return strings.Contains(desk.exec("noterelay balance --key /secret/desk.key"), amount) })
	}
	o.noterelay("send --key bank.key --to %s --amount 1000 --asset USD --timeout 1m", shop)
	deskHolds("USD  1000")
	desk.exec("noterelay pay --key /secret/desk.key --amount 500 --asset USD --timeout 1m --to " + wallet)
	o.await("the wallet is paid", func() bool { return strings.Contains(o.noterelay("inbox --key wallet.key --timeout 1m"), "500 USD") })
	buy := func() { o.noterelay("pay --key wallet.key --to %s --amount 100 --asset USD --timeout 1m", shop) }
	buy()
	deskHolds("USD  600")
	o.checkDashboard(scraper)

	// All lose power. Three operators and one host of the tellers are enough.
	for _, p := range pods {
		p.running.kill()
	}
	back := []*pod{named("acme-0"), named("acme-1"), named("birch-0"), named("cedar-0"), named("north-tellers-1"), desk}
	bootAll(back...)
	buy()
	deskHolds("USD  700")

	// A pod that has lost its data must not found it again.
	wiped := named("delta-0")
	o.ok(os.RemoveAll(filepath.Join(wiped.volumes["data"], "node")))
	bootAll(wiped)
	wiped.exec("noterelay node ready --config node.toml")
	o.mentions(wiped.running.log(), "catching up")

	named("acme-1").exec("noterelay node retire --config node.toml")
	for _, p := range slices.Backward(append(back, wiped)) {
		p.running.stop()
	}
}
