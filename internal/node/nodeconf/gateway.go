package nodeconf

import (
	"fmt"
	"path/filepath"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
)

// A Gateway is a gateway's configuration, as written.
type Gateway struct {
	Network     string             `toml:"network" comment:"The network file. Paths here are relative to this file's folder."`
	Key         string             `toml:"key" comment:"The gateway's own key file. It cannot vote, or issue tokens."`
	Appointment format.Appointment `toml:"appointment" comment:"The operator's signature of that key, which its nodes ask for."`
	Listen      Endpoint           `toml:"listen" comment:"The host:port that serves clients, over TLS."`
	Nodes       []Endpoint         `toml:"nodes" comment:"The listen addresses of the operator's nodes that it passes clients to. Empty means the operator's seeds."`

	Web            Endpoint `toml:"web" comment:"The host:port that serves browsers: the live page, the wallet, and WebSocket clients at /relay.\nEmpty means none."`
	WebCert        string   `toml:"web_cert" comment:"The PEM files of a certificate chain and of its key, which make that port HTTPS.\nWithout them, web must be on loopback, or web_behind_proxy set."`
	WebKey         string   `toml:"web_key"`
	WebBehindProxy bool     `toml:"web_behind_proxy" comment:"Serve plain HTTP off loopback, where only a proxy that adds TLS can reach it."`
	Admin          Endpoint `toml:"admin" comment:"The host:port for /metrics, /healthz, /readyz and /routez. Empty means none."`

	PIDFile        string `toml:"pid_file" comment:"A file that holds the gateway's pid, and is locked while it runs. Empty means none."`
	MaxConnections uint32 `toml:"max_connections" comment:"The clients served at once on each port, if files and memory allow. 0 means 100,000."`
	SharesMachine  bool   `toml:"shares_machine" comment:"Take memory only when it is needed, as a trial on one machine should. Otherwise it takes 300 MiB when it starts."`
	LogLevel       Level  `toml:"log_level" comment:"debug, info, warn or error. Logs go to standard error, one JSON object a line."`

	folder `toml:"-"`
}

// LoadGateway is Load for a gateway.
func LoadGateway(path string) (*Gateway, error) {
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	g := &Gateway{folder: folder{dir}}
	if err := files.ReadTOML(path, g); err != nil {
		return nil, err
	}
	if g.Appointment == (format.Appointment{}) {
		return nil, fmt.Errorf("%s has no appointment: 'noterelay gateway new' writes a gateway's configuration", path)
	}
	if err := g.check(path, [][2]string{{"network", g.Network}, {"key", g.Key}, {"listen", g.Listen.Address}},
		[][2]string{{"network", g.Network}, {"key", g.Key}, {"web_cert", g.WebCert}, {"web_key", g.WebKey}, {"pid_file", g.PIDFile}}); err != nil {
		return nil, err
	}
	return g, nil
}

// CheckWeb is like a File's.
func (g *Gateway) CheckWeb() error {
	return (&File{Web: g.Web, WebCert: g.WebCert, WebBehindProxy: g.WebBehindProxy}).CheckWeb()
}

// Save writes the configuration, with a comment above each setting.
func (g *Gateway) Save(path string) error { return save(path, g) }
