package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/disk"
)

// Check returns a setting that would fail every start, and why. It leaves to Run
// the faults that may pass by themselves, such as a name that does not resolve or a volume that is not mounted.
func (cfg Config) Check() (setting string, err error) {
	if setting, err := (disk.Config{Data: cfg.Data, Runtime: cfg.Runtime, DurableCounter: cfg.DurableCounter}).Check(); err != nil {
		return setting, err
	}
	if wire.LoopOf(cfg.Index) > 0 {
		return "index", fmt.Errorf("index %d stands for %s: give the node's own number, and its whole data folder", cfg.Index, wire.LoopName(cfg.Index))
	}
	if cfg.OwnMemory != 0 && cfg.OwnMemory < leastMemory {
		return "memory_mib", fmt.Errorf("a node needs %d MiB of memory: raise memory_mib", leastMemory>>20)
	}
	if err := cfg.checkLoops(); err != nil {
		return "loops", err
	}
	if err := cfg.checkArchive(); err != nil {
		return "archive", err
	}
	if cfg.Network != nil { // a node that is only being set up has none
		if err := unlessHung(cfg.checkMove); err != nil {
			return "archive", err
		}
	}
	if setting, err := cfg.checkPorts(); err != nil {
		return setting, err
	}
	if address := cmp.Or(cfg.Advertise, cfg.Listen); cfg.Gossip != "" && everyHost(address) {
		return "advertise", fmt.Errorf("others cannot dial %q: set advertise to this node's host and port", address)
	}
	return cfg.checkCertificate()
}

func everyHost(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "" || net.ParseIP(host).IsUnspecified()
}

func (cfg Config) checkPorts() (setting string, err error) {
	ports := [][2]string{{"listen", cfg.Listen}, {"gossip", cfg.Gossip}, {"web", cfg.Web}, {"admin", admin.WithHost(cfg.Admin)}}
	for i, port := range ports {
		for _, earlier := range ports[:i] {
			if clash(earlier[1], port[1]) {
				return port[0], fmt.Errorf("%s (%s) and %s (%s) are the same: give each a port of its own", earlier[0], earlier[1], port[0], port[1])
			}
		}
	}
	return "", nil
}

// clash reports whether two listeners would need one port, however their addresses are written.
func clash(a, b string) bool {
	first, firstErr := net.ResolveTCPAddr("tcp", a)
	second, secondErr := net.ResolveTCPAddr("tcp", b)
	if firstErr != nil || secondErr != nil || first.Port == 0 || first.Port != second.Port {
		return false
	}
	return first.IP.Equal(second.IP) || everyHost(a) || everyHost(b)
}

func (cfg Config) checkCertificate() (setting string, err error) {
	switch {
	case cfg.Web == "", cfg.WebCert == "" && cfg.WebKey == "":
		return "", nil
	case cfg.WebCert == "":
		return "web_key", errors.New("web_key needs web_cert too")
	case cfg.WebKey == "":
		return "web_cert", errors.New("web_cert needs web_key too")
	}
	if _, err := os.Stat(cfg.WebKey); err != nil {
		return "web_key", err
	}
	if err := (&certificate{certFile: cfg.WebCert, keyFile: cfg.WebKey}).load(); err != nil {
		return "web_cert", fmt.Errorf("web_cert and web_key: %w", err)
	}
	return "", nil
}
