// Package nodeconf reads and writes a node's or a gateway's configuration file, and keeps its pid file.
package nodeconf

import (
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"noterelay.example/noterelay/internal/archive"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/files/loopback"
)

// What a new configuration starts with.
const (
	DefaultPort       = "7400"
	DefaultGossipPort = "7401"
	DefaultAdmin      = "127.0.0.1:7402"
)

// A File is a node's configuration, as written. The comments in its tags end up in the file.
type File struct {
	Network   string   `toml:"network" comment:"The network file. Paths here are relative to this file's folder."`
	Key       string   `toml:"key" comment:"The operator's key file. All its nodes use the same key."`
	Index     uint32   `toml:"index" comment:"This node's number within its operator, from 0."`
	Listen    Endpoint `toml:"listen" comment:"The host:port that serves clients and peers, over TLS."`
	Advertise Endpoint `toml:"advertise" comment:"The host:port that others dial. Empty means the same as listen."`

	Gossip       Endpoint   `toml:"gossip" comment:"The host:port (TCP and UDP) for the operator's own nodes. Empty for an operator with one node."`
	Join         []Endpoint `toml:"join" comment:"The gossip addresses of some of the operator's other nodes."`
	GraceSeconds uint16     `toml:"grace_seconds" comment:"How long one of them may be silent before the rest take over its shards. 0 means 60."`

	Web            Endpoint `toml:"web" comment:"The host:port that serves browsers: the live page, the wallet, and WebSocket clients at /relay.\nEmpty means none."`
	WebCert        string   `toml:"web_cert" comment:"The PEM files of a certificate chain and of its key, which make that port HTTPS.\nWithout them, web must be on loopback, or web_behind_proxy set."`
	WebKey         string   `toml:"web_key"`
	WebBehindProxy bool     `toml:"web_behind_proxy" comment:"Serve plain HTTP off loopback, where only a proxy that adds TLS can reach it."`
	Directory      string   `toml:"directory" comment:"The signed file of the desks' names and the assets' decimals, for the wallet page. Empty means none."`
	Admin          Endpoint `toml:"admin" comment:"The host:port for /metrics, /healthz, /readyz, /routez and the node commands. Anyone who reaches it\ncan see which mailboxes are deepest, so keep it on loopback. Empty means none."`

	Data           string `toml:"data" comment:"The data folder. A node that finds it empty catches up before it votes."`
	Runtime        string `toml:"runtime" comment:"The folder of the write counter, which reveals a restored disk. Keep it outside data, and never back it up.\nEmpty means the machine's runtime folder."`
	DurableCounter string `toml:"durable_counter" comment:"A folder for the write counter that outlasts a power cut, in place of runtime. It costs a second fsync for each write.\nIt must be on a volume of its own, which no backup, snapshot or restore ever touches. Empty means none."`
	Archive        string `toml:"archive" comment:"Where old history goes: a folder, or a bucket such as https://HOST/BUCKET, with its keys in AWS_ACCESS_KEY_ID and\nAWS_SECRET_ACCESS_KEY. It only grows, and no other operator may use it. Empty means the folder archive in data."`
	HotWindowS     uint32 `toml:"hot_window_s" comment:"History goes there after 1 to 3 times this many seconds, or later after a peak. 0 means 3600."` //nolint:lll // a tag has one line
	PIDFile        string `toml:"pid_file" comment:"A file that holds the node's pid, and is locked while it runs. Empty means none."`

	Loops          uint8  `toml:"loops" comment:"How many loops share the node's shards, from 1 to 8. 0 means one for every two cores.\nIt may differ at each start. Operators with the same number do least work."`
	MailboxQuota   uint64 `toml:"mailbox_quota" comment:"The bytes that may wait in one mailbox. 0 means 64 GiB."`
	MaxConnections uint32 `toml:"max_connections" comment:"The clients served at once, if files and memory allow. 0 means 50,000."`
	MemoryMiB      uint32 `toml:"memory_mib" comment:"The memory that the node takes when it starts, and keeps. More makes its pauses rarer.\n0 means 1024 for each loop, or 2048 for each of three or more, up to a quarter of the machine's or container's memory."` //nolint:lll // likewise
	SharesMachine  bool   `toml:"shares_machine" comment:"Take memory only when it is needed, as a trial on one machine should. A busy node then stalls while it grows."`
	LogLevel       Level  `toml:"log_level" comment:"debug, info, warn or error. Logs go to standard error, one JSON object a line."`

	folder `toml:"-"`
}

// A folder is where a configuration was loaded from.
type folder struct{ dir string }

// An Endpoint is a host:port, or empty.
type Endpoint struct{ Address string }

// MarshalText returns the address.
func (e Endpoint) MarshalText() ([]byte, error) { return []byte(e.Address), nil }

// UnmarshalText checks the address while the file is decoded, so that an error has a line.
func (e *Endpoint) UnmarshalText(text []byte) error {
	e.Address = string(text)
	if e.Address == "" {
		return nil
	}
	_, port, err := net.SplitHostPort(e.Address)
	if number, _ := strconv.ParseUint(port, 10, 32); err != nil || number < 1 || number > 65535 {
		return unstable.NewParserError(text, "%q is not a host and a port, such as \"127.0.0.1:7400\"", text)
	}
	return nil
}

// Set makes an Endpoint a command's flag, with String and Type.
func (e *Endpoint) Set(text string) error { return e.UnmarshalText([]byte(text)) }

func (e *Endpoint) String() string { return e.Address }

// Type names the flag's value in help texts.
func (*Endpoint) Type() string { return "host:port" }

// A Level is the least severe kind of message that is logged.
type Level struct{ slog.Level }

// Load reads a configuration. Errors name the file, and the line if there is one.
func Load(path string) (*File, error) {
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	f := &File{folder: folder{dir}}
	if err := files.ReadTOML(path, f); err != nil {
		return nil, err
	}
	if err := f.check(path, [][2]string{{"network", f.Network}, {"key", f.Key}, {"listen", f.Listen.Address}, {"data", f.Data}}, [][2]string{
		{"network", f.Network}, {"key", f.Key}, {"web_cert", f.WebCert}, {"web_key", f.WebKey}, {"directory", f.Directory},
		{"data", f.Data}, {"runtime", f.Runtime}, {"durable_counter", f.DurableCounter}, {"archive", f.Archive}, {"pid_file", f.PIDFile},
	}); err != nil {
		return nil, err
	}
	return f, nil
}

// CheckWeb refuses a port to which browsers would send their tokens in plain text.
func (f *File) CheckWeb() error {
	if f.Web.Address == "" || f.WebCert != "" || f.WebBehindProxy || loopback.Is(f.Web.Address) {
		return nil
	}
	return fmt.Errorf("web = %q would take access tokens in plain text from other machines: set web_cert and web_key, or listen on loopback "+
		"behind a proxy that adds TLS. If that proxy is on another machine, and nothing else can reach this port, set web_behind_proxy = true", f.Web.Address)
}

// Save writes the configuration, with a comment above each setting.
func (f *File) Save(path string) error { return save(path, f) }

func save(path string, settings any) error {
	text, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return files.Replace(path, text, 0o644)
}

// Resolve returns the absolute form of one of a loaded file's paths. An empty one, or a URL, stays as it is.
func (f folder) Resolve(path string) string {
	if path == "" || filepath.IsAbs(path) || archive.IsURL(path) {
		return path
	}
	return filepath.Join(f.dir, path)
}
